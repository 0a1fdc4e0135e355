# Frozen nodes outvoted one that had run through the standstill

Found by: an engineer (a model), as what was left of [the rule for long gaps](long-standstill-passes-for-a-jump.md).

**How it showed.** In simulation one replica was down, and another was paused for 11 minutes. The third stood still with its clocks, and so did two nodes of three. The last node ran all the time. Writes were then stamped 660 s late, in 3 seeds of 3.

**Cause.** The paused replica counted the nodes' wall clocks alike, and half of them agreed with the frozen replica. But a clock that jumps leaves a gap in the running of every process on its machine. A node that has come to the later time without one is proof that the time has passed.

**Fix.** A node tells for how long it has run without a gap. If one has run through the replica's gap and agrees with its clock, the gap is real, and writes are refused until a majority agrees.
So that it is heard, the replica always waits a second for nodes that have not answered.

**Cost.** After a jump with a replica and a node down, writes wait for that second even if the other nodes agree.

**Test.** `Time.NorIfOnlyOneNodeRanThroughIt`.

## Why the rest cannot be fixed

One replica is down. Of the other two, A has had a gap and is that much ahead of B. So has some share of the nodes, and no node has run through it. Two histories give that:

| history | the right time | a stamp of A's time | a stamp of B's time |
| --- | --- | --- | --- |
| The machine of A and those nodes jumped | B's | expires keys early, for good | right |
| They were paused, while the clocks of all others stood still | A's | right | shows expired keys, and shortens new lives |

Every process reads the same clocks and gets the same messages in both. Our own tests make them by the same steps: `Time.KnownFaultItsJumpStopsWritesWhileTheThirdReplicaIsDown` and
the case `suspected/long-standstill-shifts-expiry` both move one replica and every node ahead. The first wants a write, and the second wants a lock not to outlive its time. No stamp satisfies both.

So each share of the nodes gets either an outage in the first history or a wrong answer in the second. Release 0.5.0 always took B's time. Now writes wait if over half of the nodes had the gap.
That is a regression for a jump, and we keep it: the wait ends when the clock is set right or the third replica returns, and a wrong expiry cannot be taken back.
To wait always would remove the last wrong answer, but one resumed virtual machine of three would then stop the cluster, which `consensus/machine-clock-jump-one-down` forbids.

Only writes that do not depend on the time could go on in both histories. That was [weighed](two-clocks-that-disagree.md) and is not built.
A node could judge a plain write by its keys' deadlines, but its proposals run in order. One that depends on the time, and was on its way as the dispute began, would hold up all behind it, and a proposal cannot be called back.

A frozen node's [plain reads](../../docs/reference/guarantees.md#limits-that-take-an-unusual-fault) are the same problem on one machine. The read may be the first event after it wakes, and all that it can see is then as it was before the pause.

**Since 0.7.0** no gap is taken for a jump, and [the nodes have no say](../no-guess-at-a-clock-jump.md).
