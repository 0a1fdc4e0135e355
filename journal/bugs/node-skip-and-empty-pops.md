# Under a node's `--skip`, an empty pop takes an element (open)

Nodes now [skip only what crashes them all](../skip-only-what-crashes.md), and log no notices.

Found by: testers of the fixes to `--skip` (models). It is in the known issues, and `Story.KnownFaultAPopThatHadFoundNothingTakesAnElementInAReplay` shows it.

**Cause.** A node must not run the skipped operation, so it [cannot learn](restore-skip-guesses-fates.md) which later pops had found nothing. It matters only if some node got past the operation, answered such a pop, and lost that state.

Two fixes were built. Each made that test pass, and neither was kept. The figures are of `LPOP` on a missing key from 20 connections with pipelines of 16, in a development build with three replicas and a node on three busy cores, so they are rough.

| tried | result |
| --- | --- |
| a [notice](skip-changes-which-writes-find-room.md) before the reply | 24,000 to 42,000 a second, against 39,000 to 76,000. While the log stalled for 600 ms at a time, 14 transactions with an empty pop and a reply of 2 MB got `INDOUBT` though they had run, against none |
| a notice behind the reply | 74,000 to 102,000 a second, against 91,000 to 114,000, and no `INDOUBT`. By its design it misses the pops that a node answered just before it died |

Both leave out scripts, and pops that took from a later key. Both also put a notice into the log for each poll, and a replay keeps every notice in memory, at some 100 bytes. By that estimate, an hour of 5,000 polls a second would take 1.8 GB
of a `restore --skip`, which is right and needs none today, and a few minutes would end a small node that skips.

**Left to try.** The second form with notices that a restore ignores, and that a node keeps on disk.

## The other two faults of a node's `--skip`

Nothing was built for these. A write in doubt that had bounced [leaves the same log](restore-skip-guesses-fates.md#what-stays) as one that ran. A write that passes the work limit only in the replay [may never end](skip-takes-a-write-past-the-work-limit.md) if the limit is lifted.
