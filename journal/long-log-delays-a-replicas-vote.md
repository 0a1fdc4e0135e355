# On small data, a long log delays a replica's vote (open)

The restart has [since been mended](replica-start.md). Only the empty disk is still open.

Found by: a tester of the core (a model), on the real system.

**How it shows.** With 5 MB of data and 1.6 GB of retained log, a replica votes 4.1 s after a restart and 5.0 s after losing its disk. 2 s are promised. With a log of 20 MB it takes 0.2 s. Nothing is lost.

**Cause.** A start checks every retained segment, and an empty replica stores the leader's whole log before the entry that makes it trusted. The log is trimmed only when it nears `--retain`.

**Not fixed.** These were weighed, and none was built.

| option | against |
| --- | --- |
| Keep less log while the data is small | `--retain` and its default of 2 GB are part of the interface, and a backup that follows the log relies on them |
| Start an empty replica at the position that may be trimmed | It would hold less than `--retain`, and if it then led, nodes and backups would fall off a log that the others still have. It does nothing for a restart |
| Check old segments after voting | The right fix for a restart. But the membership and the index of positions are rebuilt by that scan, so they would have to be stored: a change of format, too large to be sure of now |

A smaller `--retain` shortens it in proportion.

**Test.** `Disks.KnownFaultAnEmptyOneVotesOnlyOnceItHasAllThatIsRetained`, which is skipped while the fault lasts.
