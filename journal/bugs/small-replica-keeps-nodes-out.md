# After a power loss, one replica's small disk kept the cluster down

Found by: a tester of the log (a model), on the real system.

**How it showed.** One replica's disk was smaller than the log. All machines lost power, that one a little sooner, and all returned intact. The log had a leader, and no node served.

**Cause.** A circle. Rebooted nodes are admitted once every replica has stored their `Join`. The small replica had to trim for that, and trimming waited for the reports of admitted nodes.

**Fix.** The checkpoint that a waiting node names in its `Hello` counts, if its directory is of its own address and its copy of this log. Keeping the trimmable position on disk would have cost a sync each time it moves.

**Test.** `Disks.ASmallOneThatIsBehindDoesNotKeepRebootedNodesOut`.
