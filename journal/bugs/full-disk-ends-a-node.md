# A full disk ends its node, and waiting for room was worse

Found by: a search for [faults of a node's disk](../failing-disks-under-a-node.md) (a model). It is what [an earlier fix](disk-smaller-than-its-flag.md) had left. **It is open.**

**How it shows.** A node whose disk holds less than the data ends with `the store cannot write to its disk`. Started again, it can serve for a moment, and ends at its next checkpoint.
A tester of small disks (a model) also saw a node end that had served its data: after 8 s away, with 105 MB on a disk of 200 MB. By reading, a node that once finds its data too large for the room goes by `--disk` for good, and lets garbage grow.

**Cause.** Every failed write ends the process, since nobody knows what the files hold after one.

**What we tried.** Only the store has to end. So after a lack of space the node closed its store, left the log, and joined again every 5 s. It served once a new checkpoint had fitted.
As real processes, a node with 24 MB for 50 MB of data stayed up, and served by itself once the data had been flushed. Two testers (models) then found five faults in it:

| fault | outcome |
| --- | --- |
| It joined again after `remove-node`, of which it had not heard | mended |
| On a wholly full disk it began its log's tail again 1,400 times a second | mended |
| Each try fetched a copy that could not fit, and braked the healthy nodes' writes, for 4 s at 100 Mbit/s | mended, but the tries still loaded the donors |
| It kept its subscribers, which heard nothing | We closed them. The simulator then failed in a tenth of its seeds, for a close that it did not expect |
| With one replica down, another's restart stopped the whole cluster until `recover`, in five runs of five. With that node dead, service was back within a second | not mended |

By the tester's reading, each try takes a seat and leaves it without a farewell. So the node is never silent for long enough to be dropped, and the log waits for a start that nobody can speak for.

An outage of the cluster is worse than the end of one node, so all of it was undone. Another attempt should stay out of the log until a local probe shows room.

**Not taken.** Holding the failed write and trying it again, which trusts a file after a failed sync.

**Test.** `SmallDiskJoins.KnownFaultOneWhoseDiskIsSmallerThanTheDataEndsAtEachStart` is expected to fail. The end at half of the disk has none.
