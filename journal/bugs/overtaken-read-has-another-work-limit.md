# A long read that writes had overtaken got the work limit of another node

Found by: a tester of the core (a model).

**How it showed.** On a node of 64 MB, an `EVAL_RO` that gathers 70 MB is too much work. Beside heavy writes it succeeded, and the node reached 96 MB.

**Cause.** An overtaken read begins again on a checkpoint. The cluster's capacity is not stored there, so the limit was that of 256 MB.

**Fix.** That copy takes the capacity of the live one.

**Test.** `LongRead.HasTheWorkLimitOfTheSmallestNode`.
