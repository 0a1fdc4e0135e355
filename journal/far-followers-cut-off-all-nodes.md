# Two far followers cut off the nodes beside the leader

Found by: a tester (a model), on the real system.

**How it showed.** Without `--zone`, the leader and the nodes are at one site, and each follower is 240 ms away. The log kept its leader, but every node was `cut_off` for as long as that lasted.

**Cause.** A leader with two sound followers fed no node, however far they were. Through one of them a barrier takes three such round trips. Why no node kept its place there was not traced.

**Fix.** Once a majority has taken over 150 ms to answer for 3 s, the leader feeds nodes, as it does with `--zone`.

**Test.** `Reach.ALeaderFeedsTheNodesBesideItIfItsFollowersAreFar`.

**Cost.** Such a leader sends the stream to four nodes more.
