# One hung disk stopped the log

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** The cases `consensus/hung-disk-and-restart` and `consensus/hung-disk-wins-votes`. One replica's fsync never returns. Then another
restarts, or the leader dies, and no write is acknowledged again, while `status` says that all is well.

**Cause.** Such a replica still answered everything that needs no disk.

- Its acknowledgements kept the leader's quorum. The restarted replica could be trusted again only by an entry that the hung one stored, or by a
  recovery, which is held only without a leader.
- It still had the best log and the first address, so the others deferred to it and voted for it. It could never sync its own vote.

**Fix.** A replica whose disk has finished no write, or no read, for 3 s while it owed one closes its connections to the other replicas, and takes
none until the disk answers. `status` shows it as `unreachable`, and gives the cause. Time in which the process did not run is not counted.
This turns the fault into one that every rule already handles, a dead replica. Teaching the quorum, the pre-vote and the recovery each about slow
disks was the alternative, and would have left the next rule to be forgotten. Closing, and not merely keeping quiet, matters twice: the
protocol takes a loss only as a disconnection, and a leader that dialled again used to send another 8 MB into the queue of writes each time.

**Cost.** When the disks of a majority hang together for over 3 s, reads now stop too, where before only writes did. A lone replica is not affected.

**What is left.** A disk that takes just under 3 s for every fsync does not count as hung. That has [a file of its own](slow-disk-holds-up-recovery.md).

**Tests.** `Disks.WithOneHungTheLogOutlastsARestartOfAnother` and `Disks.OneThatHangsDoesNotKeepTheOthersFromElectingALeader` in
`src/log/replica/disks_test.cc`. The simulator now hangs replicas' disks, for a while or until every node serves beside them.
