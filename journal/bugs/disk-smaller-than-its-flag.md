# A node whose disk was smaller than `--disk` ended at each start

Found by: a search for [faults of a node's disk](../failing-disks-under-a-node.md) (a model).

**How it showed.** With `--disk 1gb` on a simulated disk of 24 MB, a node with 10 MB of data ended under overwrites.

**Cause.** A store that believes it has room lets its files grow to three times its data.

**Fix.** At its start a node measures its room: its store's files and what is free. If that is less than `--disk`, the store and the log's tail keep within it. It looks every 5 s for more room, but never for less, and goes back to the flag once the data needs over three quarters. So it fails no sooner than before.

**Not taken.** Telling the cluster of the smaller disk, which would refuse the data that does not fit. One node that started while something else had filled its disk would then give every client `OOM`, and an upgrade could do that to a cluster that works.

**What stays.** The cluster can take more data than such a disk holds. A disk that fills later ends its node once.

**Tests.** `SmallDiskJoins.OneWhoseDiskIsSmallerThanItSaysKeepsWithinThatWhileItsDataFits`, seen to fail, and `KnownFaultOneWhoseDiskIsSmallerThanTheDataEndsAtEachStart`.
