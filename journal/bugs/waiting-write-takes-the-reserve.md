# A write that waited for room took the reserve, and the replica ended

Found by: a tester of the replicas (a model), as `replicas/waiting-write-takes-the-reserve`.

**How it showed.** A replica's disk was full for 3 s. When it could trim, it ended with `base.new: No space left on device`.

**Cause.** A trim gives up [the reserve](replicas-end-on-small-disks.md) to write its base. The frame that was being retried on another thread took that room first.

**Fix.** On a disk that is short of room, a frame that grows its file is written by the thread that trims, so it cannot come between the reserve's removal and its renewal.
Another program can still take the room, so a base and a ballot now wait up to 10 s for it, as frames do.

Writing the base into the reserve's own blocks was weighed. But a base has several files, and the rest of the reserve would have been lost in the same race.

**Tests.** `test_a_replica_outlives_a_full_disk`, and `Storage.ATrimOutlastsOthersTakingEvenTheReserveForAWhile`. A simulated test of the race itself passed without the fix, since a simulated job runs at one instant, so it was dropped.
