# A node with a small disk joined, and all writes got `OOM`

Found by: an engineer (a model) who was mending a test of `--disk`, on the real system.

**How it showed.** A node with `--disk 40mb` joined a cluster that held 29 MB. It served, the capacity fell to 20 MB, and every node refused writes.

**Cause.** A node was refused only if its files took three quarters of its disk, but it lowers the capacity to half. Between the two, or with data that compresses, it was let in.

**Fix.** A node that would lower the capacity compares `stored_bytes` with its own, before it says that it counts, and also when a peer offers a copy. It ends with "--disk is too little" if the data is past the ceiling, a 16th over.
Going by the capacity itself would refuse the smallest members of a full cluster after a rebuild. A node that lowers nothing is never refused, nor is the first after a restore.

**Tests.** `SmallDiskJoins.*`. The two that expect a refusal fail without the fix. On the real system the node now ends, by either way of catching up, and writes go on.

**Cost.** A member can no longer be restarted with a disk that the data overfills, even to delete some: delete first.

**Left.**
- Data that is up to a 16th past the newcomer's capacity makes the cluster full, as it would be a few writes later anyway.
- After a restore of 32 MB onto disks of 64, 50 and 50 MB that started together, a tester (a model) saw none refused.
- Before behaviour 3 a disk counts as soon as its node joins.
- A node that applies the log from its start can report a checkpoint before it is refused (by reading, also if that is for its memory). It then counts for trimming like any node that is down. Beside a single other node the log fills, and `status` says whom it waits for
  (`KnownFaultOneThatWasRefusedAfterACheckpointKeepsALoneNodeFromTrimming`). Keeping its checkpoints secret until it is accepted was not tried: a newcomer must count for trimming before it serves.
