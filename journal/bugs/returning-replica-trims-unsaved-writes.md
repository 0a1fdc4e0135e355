# A replica trimmed by the checkpoints of a history that was given up

Found by: a tester of the log (a model), on the real system.

**How it showed.** `recover` gave up some writes while one replica was paused. It woke, caught up, and later led. After a `kill -9` of all processes, the log began past every node's checkpoint.

**Cause.** In a new epoch a replica forgot its commit position, but not how far the log was trimmable or had been shown to nodes.

**Fix.** It forgets all three. Lowering them to the point at which its log is cut is not enough: the nodes that had checkpointed that far are the ones which must now be emptied.

**Cost.** After any recovery, nothing is trimmed until the nodes have reported again.

**Test.** `GivenUp.AReplicaThatReturnsDoesNotTrimByItsCheckpoints`.
