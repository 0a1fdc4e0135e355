# `recover` gave up writes that a running node had

Found by: a tester (a model), on the real system.

**How it showed.** The replicas' machines returned, one from a snapshot, and a script ran `recover --yes` at once. It succeeded after 0.86 s, and 1,000 acknowledged keys were gone, though a node with all of them had run throughout.

**Cause.** The command acted on its first survey, and the node repeats an unanswered dial only after a second or more. It also looked only at the nodes in touch with one replica.

**Fix.** The plan must hold for 3 s, and the nodes at every replica count. A replica carries out no order in its first 3 s, which covers a command of an earlier release. `rebuild` waits as long, where it waited 2 s.
Dialling each absent node was turned down: one that the operator can reach, and no replica can, would block the order that is meant for just that case.

**Cost.** `recover` takes 3 s longer.

**Test.** `GivenUp.NothingIsThatARunningNodeHasThoughItCallsLateOrOnlyOneReplica`.
