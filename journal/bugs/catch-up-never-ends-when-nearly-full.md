# A node never caught up in a fairly full cluster under writes

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** With 290 MB on disks of 600 MB and 20 MB of writes a second, a node that had fallen off the log was still not serving after a
minute. Its donors hung up again and again (the case `storage/catch-up-when-nearly-full`). Backups and dumps failed alike.

**Causes.** A copy needs room on both sides for as long as it takes, and nothing tied the rate of writes to that room.

1. The donor holds a snapshot. Its garbage made the store merge everything, which frees nothing while the snapshot holds the inputs, and adds
   a second copy of the data. At 7/8 of the disk the donor dropped all receivers.
2. Even without merges, enough writes fill the donor's disk, or the receiver's tail. Each new try reads all the data again, and fails alike.

**Fix.** On a disk that is 5/8 full with its output, a merge of what a snapshot holds waits for that snapshot. And whichever side has used half of its room
tells all nodes, through the log, to hold their writes for 160 ms at a time. It gives out the rest so that `half * t / (t + elapsed)` stays,
where `t` is how long the first half lasted. So the rate starts unchanged and falls smoothly, and no estimate of the copy's length is needed. A copy
that makes fewer than eight chunks a second, after 5 s of credit, brakes nobody. A donor hangs up only when a write is in fact waiting for space.

0.3.0 reads the signal as ordinary strain, and holds its writes only if it is busy. The signal changes no data.

**Tests.** `test_disk_limit.py::test_a_node_catches_up_within_its_disk_while_a_nearly_full_cluster_is_rewritten`, in which 0.3.0 had no copy after
120 s; `brake_test.cc`; `RunStore.LeavesTheRoomOfACrowdedDiskToWritesWhileASnapshotIsHeld`. The case now serves after 5 s, with no hang-up.

**Cost.** A node that catches up, a backup or a dump can now slow all writers, which then wait or get `TRYAGAIN`. That happens only where it would
otherwise have come near failing.

**Not taken.** Keeping finished slices: they would be of different positions, and the log holds commands, which read across slices. Stopping
writes at a fixed mark: simpler, but on large data the stop would last for the rest of the copy. A larger tail: it only moves the point of failure.
