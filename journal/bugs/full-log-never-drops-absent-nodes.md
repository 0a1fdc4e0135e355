# A full log never dropped absent nodes

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** The case `consensus/full-log-drops-absent`: two nodes of four die, the log fills because no majority checkpoints, and
writes get `TRYAGAIN` for good. `--drop-absent-after-s` should have ended that, and did in 0.2.0.

**Cause.** While the log is full, each report of a node makes the leader review the members at once. It asked for that by setting the
time of the next review to zero. But a review that is over 2 s late is also how the leader learns that it was itself paused, and then it
starts everybody's absence anew. So every report reset the count. A newcomer's report did the same, once.

**Fix.** The review is brought forward to the present, and no further. It costs nothing.

**Test.** `Reach.AbsentNodesAreDroppedWhileTheLogIsFull` in `src/log/replica/reach_test.cc`.
