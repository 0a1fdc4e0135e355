# Two far followers cut off the nodes beside the leader

Found by: a tester (a model), on the real system.

**How it showed.** Without `--zone`, the leader and the nodes are at one site, and each follower is 240 ms away. The log kept its leader, but every node was `cut_off` for as long as that lasted.

**Cause.** A leader with two sound followers fed no node, however far they were. Through one of them a barrier takes three such round trips. Why no node kept its place there was not traced.

**Fix.** Once a majority has taken over 150 ms to answer for 3 s, the leader feeds nodes, as it does with `--zone`.

**Test.** `Reach.ALeaderFeedsTheNodesBesideItIfItsFollowersAreFar`.

**Cost.** Such a leader sends the stream to four nodes more.

## Again after each election

**How it showed.** The fix above left all nodes cut off for about 3 s after each election.

**Cause.** A new leader counted as near from its first moment, when no round was yet overdue, and so waited out the 3 s again.

**Fix.** Only an answer makes it near. A leader whose first entry is committed, and that no majority has answered within 150 ms, feeds nodes at once.
This decides where nodes hang, and nothing about votes or commits.

**Test.** `Reach.ItDoesSoAsSoonAsItIsElected`. All nodes served 2.7 s after the election, and now do after 0.3 to 0.8 s.

**Cost.** A near leader whose first answers are all late feeds up to four nodes until one is in time, and then sends them away.
