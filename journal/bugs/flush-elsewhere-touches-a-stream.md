# A flush of another database discarded a transaction

Found by: a tester of the clients (a model). It watched a stream on which a group's reader waited.

**Cause.** A flush woke the waiters of all databases, and a reader's try notes when its consumer was seen.

**Fix.** Only those of the databases that were flushed or swapped are woken.

**Test.** `ThreeNodes.AFlushOfAnotherDatabaseMakesNoWaiterTry`.
