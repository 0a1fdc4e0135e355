# An intact chosen copy was erased for the log after read errors

Found by: a tester of copies (a model), on real processes.

**How it showed.** An operator chose the copy that the log would not give. Both nodes' disks then failed reads for a moment. They erased their intact stores and applied the log from its start, which undid the choice and an acknowledged write.

**Cause.** When no member has a sound copy, the whole log was preferred to any copy that had been distrusted.

**Fix, in part.** A copy that has only failed a read, and whose files prove to be intact, is taken back first. That is done once in a process: a collection that lacks a page is reported as the same kind of damage and passes the check of the files, and only the log can repair it.

**Left.** The choice was still undone if all copies were doubted, failed their reads a second time, or still failed them during the check. That was [fixed later](choice-is-undone-by-the-log.md).

**Tests.** `TwoNodes.AChosenCopyThatProvesIntactAfterReadErrorsIsNotErasedForTheLog` and `RecoveryTest.AnUnreadableOneThatProvesIntactIsTakenBackOnceBeforeTheLogIsTried`, seen to fail.
