# One replica with bad paths left the log without a useful leader

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

These faults showed in the simulator, once it had a replica that stays far away, or stays cut off from only some members.

## A leader that had become far away stayed

**How it showed.** The leader's round trip to all others grows to 800 ms. It stays, and every write takes longer than its deadline.

**Cause.** It stepped down only when it heard nothing, and late answers still come in a steady stream. [The round for the time](frozen-leader-stamps-old-time.md) made it worse: a write now takes three such trips, not two.

**Fix.** A leader steps down when, for 3 s on end, no majority has answered within 500 ms.

**What is left.** A leader that is 200 to 500 ms from everybody stays, and writes take up to 1.5 s. Handing over on suspicion was not built: a leader cannot tell that from a cluster that is far apart as a whole, which would then change leaders for ever.
The simulator's lasting distance therefore begins at 600 ms, since its measure of service is a number of writes in 15 s.

**Test.** `Reach.ALeaderThatDriftsOutOfReachStepsDown`.

## Elections were won in vain

**How it showed.** One replica is 650 ms away, and another restarts. Leaders came and went, and none committed anything.

**Cause.** The two trusted replicas could win an election, but not keep a quorum. While they can win one, there is no recovery.

**Fix.** A leader that loses its quorum before its first commit [passes over](slow-disk-holds-up-recovery.md) the replicas that it never heard for 3 s; if it heard none, it stands aside itself.

**Cost.** If those replicas were needed and only paused, the next election comes up to 3 s later.

**Test.** `Reach.AVoterTooFarToKeepALeaderInOfficeIsPassedOver`.

## A replica deferred for ever to one that could not win

**How it showed.** The leader is cut off from one follower and from the nodes, and the other follower restarts. No leader was elected again.

**Cause.** The restarted replica heard two trusted ones, and expected them to hold an election, but they could not hear each other. It alone could have led a recovery. It gave up that expectation after 2 s, unless another was better placed, and then never.

**Fix.** It gives it up after 4 s in that case.

**Test.** `Reach.AReplicaThatReachesAllRecoversThoughABetterPlacedOneCannot`.
