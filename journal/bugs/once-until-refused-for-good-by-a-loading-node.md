# A node that was catching up refused `ONCE UNTIL` for good

**Found by** the history test, in its first full run with `ONCE UNTIL`.

**Cause.** A node without a copy takes the cluster for one of an old behaviour. It answered `ERR ONCE UNTIL needs every node at release 0.7.0`, which no client retries, where it owed `LOADING`. New commands had the right rule, but this is a new form of an old one.

**Fix.** Only a node that serves gives that error. One that does not refuses for now. It does not leave that to the write's own check, since a node without a lease may still take writes, and one of 0.6.0 would then read the operation differently.

**Test.** `test_a_node_that_has_no_copy_yet_refuses_it_only_for_now`.
