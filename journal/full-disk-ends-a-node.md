# A full disk ended its node, again at each start

Found by: a search for [faults of a node's disk](failing-disks-under-a-node.md) (a model). It was what [an earlier fix](disk-smaller-than-its-flag.md) had left.

**How it showed.** A node whose disk held less than the data ended with `the store cannot write to its disk`. Started again, it could serve for a moment, and ended at its next checkpoint.

**Cause.** Every failed write ended the process, since nobody knows what the files hold after one. But only the store has to end for that.

**Fix.** If a write fails for lack of space, the node closes its store and leaves the log, as it does when the log has dropped it. After 5 s it measures its room, opens its last checkpoint, and joins again.
It serves only once a checkpoint from after that join is on disk, so it does not serve between failures. Until then it asks nobody to slow down. The same holds for a fetch, for opening the store at the start, and for the files `node` and `unchecked`. Other errors still end it.

**Not taken.** Holding the failed write and trying it again, which trusts a file after a failed sync. Waiting until the disk reports more room, which would miss a quota, and data that has shrunk.

**Cost.** Each try is a join in the log, and may fetch from a peer until the disk is full again. A cluster's only node serves nothing while its data does not fit, not even a deletion.
A lack of memory or of file descriptors in the store has the same error code, and is waited out too; the node's output names the cause.

**What stays.** A node that cannot even create its directory does not start. Replicas are unchanged ([their case](replicas-end-on-small-disks.md)).

**Tests.** `SmallDiskJoins.OneWhoseDiskIsSmallerThanTheDataStaysOutOfServiceUntilThereIsRoom`, which replaces a known fault, and `ANewOneWaitsForRoomToStartAndToCopyAPeer`.
As real processes, one of three nodes had 24 MB for 50 MB of data. It ended within 2 s before the fix. After it, it stayed up for 20 s, and served by itself once the data had been flushed.

**Two faults of this fix,** which a tester (a model) found on real processes. Each try fetched a copy that could not fit, and braked the healthy nodes' writes for it, for 4 s at 100 Mbit/s. A node on trial now brakes nobody, so under very heavy writes it may need a restart to get in. And it kept its subscribers, which heard nothing. It now closes them.
The tests are `ItsTriesDoNotBrakeTheOthersWrites` and `OneThatWaitsForRoomClosesItsSubscribers`. Its tries still load the donors, and `status` does not name the disk.

**A third is open, with no test.** With one replica down, another's restart beside such a node left the log without a leader, in three runs of three. With that node killed, service was back within a second.
By the tester's reading, each try takes a seat and leaves it without a farewell, so the node is never silent for long enough to be dropped, and the log waits for a start that nobody can speak for.
