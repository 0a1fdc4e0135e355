# A node whose disk was smaller than `--disk` ended at each start

Found by: a search for [faults of a node's disk](failing-disks-under-a-node.md) (a model).

**How it showed.** With `--disk 1gb` on a simulated disk of 24 MB, a node with 10 MB of data ended under overwrites.

**Cause.** A store that believes it has room lets its files grow to three times its data.

**Fix.** At its start a node measures its room: its store's files and what is free. If that is less than `--disk`, the store and the log's tail keep within it. It looks every 5 s for more room, but never for less, and goes back to the flag once the data needs over three quarters. So it fails no sooner than before.

**Not taken.** Telling the cluster of the smaller disk, which would refuse the data that does not fit. One node that started while something else had filled its disk would then give every client `OOM`, and an upgrade could do that to a cluster that works.

**What stays.** The cluster can take more data than such a disk holds. Its node then [waits for room](full-disk-ends-a-node.md).

**Still open, with no test and no fix tried.** A tester (a model) killed a node for 8 s that had served 135 MB on a disk of 200. It ran out of space as it replayed the log, from 105 MB of data up, or just after a fetch, with 135.
In one run each with the wait for room, it did not serve in 30 s with 115 MB, and went in and out of service with 135.
By reading, `DiskRoom::disregard` is called at the first sign of a full store, and lasts until the disk is really full. One might measure again after a fetch, and disregard the room only if the live data does not fit.

**Test.** `SmallDiskJoins.OneWhoseDiskIsSmallerThanItSaysKeepsWithinThatWhileItsDataFits`, seen to fail.
