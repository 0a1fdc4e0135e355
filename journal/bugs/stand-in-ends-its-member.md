# A rebuild during an upgrade ended running nodes of the older release

Found by: a tester of upgrades (a model), on the real system. It came with [the seats that are kept for older members](rebuild-upgrades-past-old-nodes.md), and was never released.

**How it showed.** After `rebuild --yes`, a running node of 0.5.0 ended with status 3, "another node has started at the peer address". That was in 3 runs of 7, and in 2 of 2 if the node was paused for a second.

**Cause.** An upgraded node registers a stand-in for each older member that has not joined again yet. If that was logged before the member called, the replica found a later seat at its address, and said that it was replaced.

**Fix.** A stand-in's `Join` is marked, and a replica that finds one tells the caller only that it has lost its seat. It then joins again.

**Not taken.** Waiting before the stand-in registers only narrows the race. Letting every node from before a rebuild join again would let one that really was replaced end its successor.

**Limit.** A replica of an older release does not know the mark. Replicas are upgraded first, so none runs beside a new node in an upgrade that follows the manual.

**Test.** `RebuildInAnUpgrade.AnOlderMemberThatRunsIsNotReplacedByItsStandIn`.
