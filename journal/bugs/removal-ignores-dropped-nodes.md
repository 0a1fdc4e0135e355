# With few seats left, the log trimmed on a minority

Found by: a tester of the log (a model), on the real system.

**How it showed.** Three nodes of six died with a replica, and were dropped. A fourth was stopped, and the cluster removed it. The log trimmed on the last two, of five, and their loss lost everything.

**Cause.** Trimming asked for half of the crew, but never for more than there were seats. An operator's removal of a dead node led to the same.

**Fix.** `Crew::quorum` has no such bound. The log fills instead, and `status` names the nodes to bring back or remove. Refusing the removal was turned down: a dead node's disk is no help, and going from nine nodes to three passes through this state.

**Test.** `Crew.TheDroppedStillCountOnceAnotherNodeIsRemoved`.
