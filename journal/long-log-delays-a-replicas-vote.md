# On small data, a long log delayed an empty replica's vote

Found by: a tester of the core (a model), on the real system. A restart was slow too, and was [mended before](replica-start.md).

**How it showed.** With 5 MB of data and 1.6 GB of retained log, a replica voted 5.0 s after losing its disk. 2 s are promised. Nothing was lost.

**Cause.** An empty replica stored the leader's whole log before the entry that makes it trusted.

**Fix.** If the rest would take over a second, the leader has the nodes checkpoint, and gives the replica a base at what may then be trimmed. With 1.5 GB on a RAM disk it voted after 0.5 s, where a whole copy took 1.9 (one run).

That had been turned down, since nodes and backups would fall off a log that others still have. Readers now ask each replica. And the older entries stay on a majority: no further replica is spared them, and a leader that lacks them hands over before it fills an empty one.

| also weighed | against |
| --- | --- |
| Keep less log while the data is small | `--retain` is part of the interface, and a backup relies on it |
| Vote by the admission's stamp, before having the entries | Safe, but the replica could commit nothing |
| Fetch the older entries afterwards | The whole fix. But segments are chained from the first, so it needs a second log beside the first |

**Cost.** One replica of three has a shorter history until its log has grown again. A reader of an older release believes the first replica that it asks.

**What is left.** A second empty replica copies everything, as does one beside too few nodes. With syncs of 150 ms the vote takes 3.3 s in place of 4.4.

**Tests.** In `Disks`: `AnEmptyOneVotesSoonAndAMajorityKeepsTheOlderEntries`, and the two known faults beside it.
