# A watch could be left behind only once

Found by: a tester of the clients (a model). A cluster client was moved, and its library kept the old connection. Over a minute later it watched there again, was moved again, and lost an update.

**Cause.** The node remembered for good that it had reported that watch. And the table dropped a watch after its minute even while its connection watched on, as after a node's pause.

**Fix.** From behaviour 5 the table knows whether a watch is still held, and makes it live again after its minute. A node restores a watch that the table lacks, with its first points. Restoring alone would have left a gap in which the node might die.

**Test.** `WatchLeftBehind.ByAClientThatTheMapHasMoved` and `ByANodeThatWasAwayFromAnIdleClusterAndAgainByALaterBreak`.

**Cost.** Two more kinds of note, and a byte for each watch in a checkpoint.
