# A copy that is both disputed and damaged does not take the chosen one

Found by: a review of the fix for [disputed directories](disputed-directory-revives-a-tie.md) (a model). Still open.

**How it showed.** In a simulated cluster, a disputed node with a damaged manifest stayed out of service after another copy had been chosen.

**Cause.** It learns of a choice only by applying the log, which takes a copy.

**Tried, and undone.** It asked its peers like any node without a copy, on the belief that an offer shows that the tie is over. A tester (a model) showed on real processes that it does not: a peer that starts on a directory from before the tie [goes on with its own copy](early-copy-serves-beside-an-unread-one.md) and offers it. The disputed node, whose files were intact after 2 s of read errors, gave up the only right copy for that. An outage that an operator can end is the smaller fault.

**Not tried.** Reopening files that prove to be intact, or reading the log for a choice without a copy.

**Tests.** `TwoNodes.KnownFaultOneWhoseDisputedCopyIsDamagedDoesNotTakeTheChosenOne` is expected to fail. `RecoveryTest.ADisputedCopyIsNeverReplaced` and `TwoNodes.ADisputedCopyThatCannotBeReadIsNotReplacedByOneThatNobodyChose` hold the rule.
