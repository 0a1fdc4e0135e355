# A disputed directory brought back a tie that had been settled

Found by: a tester of disk faults (a model), on real processes.

**How it showed.** A node that started on its directory from the tie, after another copy had been chosen, stayed `diverged`. With two nodes, its vote in the next audit took the chosen one out of service too.

**Cause.** A disputed node ignored logged choices, and never fetched.

**Fix.** It counts as outvoted once it applies another's choice, and waits for a peer's copy. So it does if the log no longer reaches back to it, since such a copy cannot be chosen. `status` now mentions the choice.

**Rejected.** Staying disputed on disk until the fetch ends: a crash in the middle would leave an unfinished copy that may not be replaced.

**Left.** A disputed copy that is also damaged reads no log, so it does not learn of the choice. A [fix was undone](damaged-disputed-copy-stays-halted.md).

**Test.** `TwoNodes.SoDoesOneWithItsDisputedCopyWhetherOrNotTheLogStillHasTheChoice`.
