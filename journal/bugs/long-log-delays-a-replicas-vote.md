# On small data, a long log delays an empty replica's vote (open)

Found by: a tester of the core (a model), on the real system. A restart was slow too, and was [mended](../replica-start.md).

**How it shows.** With 5 MB of data and 1.6 GB of retained log, a replica votes 5.0 s after losing its disk. 2 s are promised. Nothing is lost. A smaller `--retain` shortens it in proportion.

**Cause.** An empty replica stores the leader's whole log before the entry that makes it trusted.

**Tried, and undone.** If the rest would take over a second, the leader had the nodes checkpoint, and gave the replica a base at what might then be trimmed. With 1.5 GB on a RAM disk it voted after 0.5 s, where a whole copy took 1.9 (one run).
It did so only while a majority kept the older entries, and a leader that lacked them handed over before it filled an empty replica. But [the older entries could still be lost](short-replica-hides-the-log.md), which is worse than a late vote.

| also weighed | against |
| --- | --- |
| Keep less log while the data is small | `--retain` is part of the interface, and a backup relies on it |
| Vote by the admission's stamp, before having the entries | Safe, but the replica could commit nothing |
| Begin late, and fetch the older entries afterwards | The whole fix. But segments are chained from the first, so it needs a second log beside the first |

**Test.** `Disks.KnownFaultAnEmptyOneVotesOnlyOnceItHasAllThatIsRetained`, which is skipped while the fault lasts.
