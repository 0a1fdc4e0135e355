# Disks smaller than `--retain` ended every replica

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** The case `consensus/replicas-out-of-space`: with 64 MB of disk each and `--retain 512mb`, all three replicas exit, over 30 KB of data. They exit again at every
start, also with a lower `--retain`, since trimming needs a leader, and a leader needs to write.

**Cause.** The log was trimmed, and nodes were asked to checkpoint, by `--retain` alone. When no spare segment could be made, the last one grew until a write failed.

**Fix.** The spare segment is made a whole segment ahead of need, so its failure is a warning in good time. The replica takes what it holds then as its room, trims to that,
and names it in its messages. The leader asks for checkpoints by the smallest room, and closes the log 32 MB before a majority's, or at half of a small one.

- A spare that does not fit whole is kept as far as it fits, so that a disk of less than two segments can still turn over. Later ones are an eighth of the room.
  With segments of the usual size, a follower with room for little more than one did not keep up.
- An entry that finds no room is tried again for 10 s, in the next segment if one has come.
- Trimming must first write a new `base`. A file of 256 KB is kept in reserve for that.

**A second bug, found on the way.** A trimmed segment was handed on for recycling before the new `base` was durable, on the ground that one thread does both in order. But if writing `base`
failed, that thread went on and renamed a segment that the old `base` still needed. Full disks could so have damaged every replica's log at once. It was read from the code, and not seen to happen.

| option | verdict |
| --- | --- |
| Lower `--retain` at the start, by the free space | Misses a disk that others fill later, and quotas. |
| Delete the trimmed segment first, and then write `base` | Needs no reserve, but a power loss in between damages all replicas together. |
| A replica without room falls silent, like one whose disk hangs | It would never hear that it may trim. |
| It waits for ever | It answers and stores nothing, which [stops the log](hung-disk-stops-the-log.md). |

**Wrong guess.** The first test kept failing for want of room for `base`, and the reserve was blamed twice. The test had set a capacity below what the disks already held.
The reserve is still filled block by block since then, so that it gets back all that it can.

**Three more, behind a test that held by luck.** `Disks.ThoseSmallerThanTheRetentionKeepLess` missed its floor when an unrelated write shifted the random draws, and the write was made optional to keep it passing.
On 40 seeds, disks of 10 MB took either about 43 MB or about 17, the latter in 21 runs of 80.

- *The room was measured too small.* A spare could fail just after a trim, whose segments had left the list but not yet the disk. 10 MB counted as 1.5 for ten minutes. They are now counted until they are gone.
- *All replicas stopped.* The leader weighed only the entries that cannot be trimmed, but a segment is freed only whole. With a checkpoint near the end of a large first segment, the disks
  filled while too little seemed to be waiting to ask for another. A replica now names its room less the trimmable part of that segment.
- *A disk smaller than one segment* gave all of itself to the first spare, which could then never be freed. It gives half.

Now all 80 runs take 32 to 41 MB. Of 400 random sizes from 3 to 39 MB, with restarts and disks that others fill, 3 still stop, each on a disk of at most one segment. 34 did without the last change.
`Disks.ThoseOfAboutOneSegmentGoOnTurningOver` shows the last two.

In those three the first spare fitted whole, so nothing showed that it had left no room for a second. A new log's first spare is now written at twice its size, and cut to half of what fitted
(`Disks.ThoseThatHoldOneSegmentAndNothingMoreGoOn`). Always taking half a segment would only have moved the bad size. With segments of 16 MB, none of 120 random disks of 2 to 19 MB stops, half of them near 16.
With segments of 2 MB, 18 of 300 disks of 1 to 5.5 MB do, all of them under 1.6 MB. That is little more than the reserve and the smallest segments, and we did not look further.

**Cost.** 256 KB in each directory, and up to 16 MB more written when a log is made. On a disk that is too small, writes get `TRYAGAIN` for the length of a checkpoint each time the room is found out, which is every 10 minutes at most.
A directory that an older release filled to the last block needs a few megabytes freed, once.

**Tests.** `Disks.ThoseSmallerThanTheRetentionKeepLess` and `Disks.ThoseThatOthersFillToTheLastByteAreStillTrimmed` in `src/log/replica/disks_test.cc`.
