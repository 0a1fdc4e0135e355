# A copy that was both disputed and damaged never took the chosen one

Found by: a review of the fix for [disputed directories](disputed-directory-revives-a-tie.md) (a model).

**How it showed.** In a simulated cluster, a disputed node with a damaged manifest stayed out of service after another copy had been chosen.

**Cause.** It learnt of a choice only by applying the log, which takes a copy.

**Fix.** It asks its peers, like any node without a copy, and the halted phase is gone. A disputed node gives nothing, so an offer that reaches the log's end shows that the tie is over. Until most nodes serve, it keeps its own files until the new copy is whole, and it never goes by the log.

**Test.** `TwoNodes.SoDoesOneWhoseDisputedCopyIsDamaged`, seen to fail. `RecoveryTest.ADisputedCopyIsNeverReplaced` held the old rule, and became `ADisputedCopyGivesWayOnlyToOneThatAPeerOffers`.
