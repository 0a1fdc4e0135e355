# A slow node left writes in doubt, and kept its clients

Found by: the check of the promises (`slow-node`), and [a run on hundreds of machines](../hundreds-of-machines.md).

**Cause.** A node logged its clients' writes however far behind it was, though it must apply all before them to answer. And only the end of its lease took it out of service, so one that stayed 1 to 1.8 s behind gave its clients no cause to move.

**Fix.** `Backlog` measures how fast the node has applied the log's time over the last 200 ms. While its lag would take over a second at that speed, writes wait outside the log, where they can be refused. If that lasts for 3 s while other nodes serve and keep up, it stops serving as too slow.

On real processes one good sample among bad ones let in 90 waiting writes, shortly before the node dropped out. So a hold now ends only after 0.6 s of good ones, or once the lag is gone (`Backlog.OneGoodSampleLetsNoWritesIn`).

Not taken: a fixed limit on the lag. A node at a sixth of the others' speed needs 1.8 s for a lag of 0.3 s, which is usual between regions.

**Cost.** A pipeline on a node that stays over a second behind used to make headway, and is now refused.

**What is left.** Writes that were logged before the lag showed can still be in doubt. A slower node is still [not waited for](slow-nodes.md), so it loses its lease under enough load, as at a third of the speed beside 30 pipelines of 1,000 scripts.

**Tests.** `SlowNode.RefusesWritesThatItCouldNotApplyInTime` and `SendsItsClientsAwayIfItStaysJustWithinItsLease`. Both failed without the fix.
