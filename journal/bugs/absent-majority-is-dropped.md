# An absent majority was dropped, and two disks of five held all the data

Found by: a tester of the core (a model), on the real system.

**How it showed.** Three nodes of five are paused for longer than `--drop-absent-after-s`. The other two then lose their disks, and the three resume on intact ones. Every write since the pause is gone, and no node serves again.
No operator had acted, and only a minority of the disks was lost.

**Cause.** The leader dropped any number of absent nodes, so long as two copies were left, and then trimmed on those two. That was chosen so that a full log opens by itself.

**Fix.** It drops a node that has held a copy only while at least half of those run. Half is enough, since to lose them all is then no minority. Otherwise the log fills and waits, and `status` says which nodes to bring back or remove.

| option | verdict |
| --- | --- |
| Drop only while a majority runs | Two nodes of four could never be let go, which the case `consensus/full-log-drops-absent` wants |
| Remember the most nodes that the cluster has had, and trim by that | Also covers nodes that leave one after another. But replacing three nodes by three at new addresses would count as six for ever, and one more absence would then fill the log. Not built |

So a cluster still shrinks by itself in steps: once two of five have been dropped it is a cluster of three, and two disks are its majority.

**The fix bred a bug**, found by a tester who tried to break it (a model). A node that returns at a new address leaves its seat behind. After four such moves in five minutes, three nodes were a minority of seven seats, which were never dropped, and
the log filled. Now, while most seats are silent, each node that the leader has seen arrive stands in for one that fell silent before it joined, 10 s later. The cluster does not shrink by that. Knowing a moved directory by its label would have missed
nodes that return empty. A new leader knows of no earlier arrivals, so many moves between quick changes of leader can still need `remove-node`.

[absent-majority-goes-in-steps.md](absent-majority-goes-in-steps.md) has since replaced this rule, and mended both.

**Tests.** `Reach.AnAbsentMajorityIsDroppedOnlyByAnOperator` and `Reach.TheSeatsThatNodesLeaveForNewAddressesAreDroppedHoweverMany`.

**Cost.** Whoever shuts down more than half of the nodes at once and for good must run `remove-node`, or writes are refused once the log is full.
