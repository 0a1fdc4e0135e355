# A node never heard of followers that were 100 to 150 ms away

Found by: a tester (a model), on the real system. Release 0.3.0 has it too.

**How it showed.** Without `--zone`, the leader was beside the nodes, and both followers a round trip of 100 to 160 ms away: too near for the leader [to feed nodes](far-followers-cut-off-all-nodes.md).
A node that had to find a parent, after its own restart or a replica's, stayed `cut_off` for good beside a healthy log.

**Cause.** The tester traced it. A node waits 20 ms for offers, so it had only the leader's, which showed no room. The leader took it, and sent it away at its next tick, within 100 ms and before any barrier was answered.
The node had closed its calls to the followers as soon as it had a place, so each search began anew and ended before they could answer.

**Fix.** A node that is placed at a leader without room keeps those calls open for a second. A later search then has the followers' offers.

**Not chosen.** Waiting longer for offers. A node that reaches only the leader lives on those moments, and would have had few of them.

**Tests.** `Reach.RestartedNodesFindFollowersThatAreNotQuiteFar` fails in 3 seeds of 3 without the fix. `ANodeThatReachesOnlyTheLeaderStillServes` holds what the other fix would have put at risk.

**Cost.** A few more greetings to the replicas in that second.

## A node that reaches only the leader

**How it showed.** The same tester, with followers 120 ms away and one node's calls to them closed. After a restart all three nodes stayed `cut_off`, at depths 1, 2 and 2. It was so before the fix above too.

**Cause,** by reading. The leader takes that node and sends it away every 100 ms, which is less than a barrier takes. The node never insists, since each place counts as a success. The others
are sent on to it by the leader, and so close their calls to the followers.

**First try: the leader keeps its one child, and asks it once a second to move.** It was shorter, since the calls need not linger, and it passed this test. But in a crowd that child became
the root of a growing subtree, and then moved down with all of it. `Tree.ANoisyNetworkStallsNobody` found a tree of six levels in 5 seeds of 16, against 1 of 16 before.

**Fix.** A node that the leader has sent away for a whole second, while no follower has made an offer, insists. A leader that feeds nobody now keeps a child that insists. Healthy nodes hear a follower
within that second, so they do as before: the noisy network is back at 1 seed of 16, the same one. A node that looks for a better place also waits for far followers' offers, so it leaves the leader once it can.

**Tests.** `Reach.ItServesTooIfTheFollowersAreNotQuiteFar`, which failed in 2 seeds of 3, and `Tree.ALeaderFeedsANodeOnlyForAsLongAsThatReachesNoFollower`.
