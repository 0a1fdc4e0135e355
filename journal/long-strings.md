# Long strings in pieces

## The problem

A string was one record with its key's header. `EXPIRE`, `DEL`, `STRLEN` and `SET` on a cold value of 300 KB read and decompressed all of
it, on every node, to get at 22 bytes. `EXPIRE` and `SETBIT` then wrote it all again. Rewriting saves of 100 to 280 KB read 287 KB from
the disk for each `SET`, merges included.

## The choices

**Where pieces begin.** A cold `GET` of pieces is two trips to the disk, one after the other: the header, then all pieces side by side.
Up to 32 KB, reading a value that is not wanted costs less than that second trip, so those stay whole. We did not time other thresholds.

**Freeing the old pieces** is the hard part, since erasing a record used to mean reading it: its size is part of the replicated totals.

| way | cost of a `SET` over a cold value |
| --- | --- |
| write over the pieces in place | reads them all, as before |
| new pieces, and leave the old to sweeps, as for trees | reads them all, later |
| **new pieces under a new id, and erase the old unread** | reads the header |

The length in the header gives each piece's size, so the totals can be kept without the pieces. `Txn::erase_unread` counts at once and
erases at the commit, so that a rollback has nothing to bring back from the disk. The price is that a reader pinned to an earlier
state cannot find such a piece again, as with a flushed database.

Pieces are not sparse. A missing piece would look like a cold one, and its size would not follow from the length.

## What it did

One node on 2 cores in 256 MB, 3,000 values of 100 to 280 KB, 16 connections that only rewrite them; one run each, on a disk that was busy
with other work and set the rate.

| for each `SET` | whole | in pieces |
| --- | --- | --- |
| read from the disk, merges included | 287 KB | 173 KB |
| reads that apply waited for | 0.73, of about 100 KB | 0.21, of one block |
| processor time | 1.27 ms | 1.28 ms |

We had guessed that the old value's read was most of the processor's time. Decompressing and installing it was 3%. Compressing the new one is
16 to 19%, merging about 20%, and the rest is copies and checksums on the way through the log. So this mends the reads and the small edits, and
not the gap to an unsaved Valkey on rewrites, which has none of that work.

## The way of a large write

Rewriting saves of 20 to 280 KB had become slower than in 0.2.0. On the loop, a quarter of the time went to compressing runs for the log, which 0.2.0 does not do, an eighth to sending
replies at once, and a sixth to copies.

| change | instead of |
| --- | --- |
| runs are compressed with the loop's idle time, and a 32nd of the rest | always, which slows a busy node; never for large runs, which doubles the leader's bytes when there is time to spare; a worker, which has no core on a small node |
| LZ4 with acceleration 2 for runs and large records: 2 to 4% more bytes | 4 or more, which costs text 12% or more |
| a reply of up to 256 KB leaves at the end of the turn, so the second core can send it | at once, so as not to be charged |
| a request is framed without moving it, an upload is copied once, and no buffer is zeroed first | |

With the disk in memory, the first three and most of the last gave 7.5 and 10.8 thousand a second against 6.1 and 8.4 (five cores of a busy machine, by turns), and the loop's profile is now flat.
**On a real disk the regression remains.** Three replicas and the node on one disk of a quiet machine, `make quick-build`, by turns:

| | 0.2.0 | now |
| --- | --- | --- |
| thousands a second, 3 s | 10.3, 9.5, 9.9 | 9.4, 9.2, 8.2 |
| the same for 5 s | 10.6, 9.6, 7.1 | 9.0, 8.5, 7.9 |
| its write p99, ms | 229, 242, 328 | 123, 126, 170 |
| with `--retain 2gb` | 10.3, 9.6, 8.6 | 8.7, 8.0, 8.0 |
| there, the store's writes in MB/s | 50, 51, 51 | 206, 185, 179 |

*Wrong guess: the processor is the limit.* The node uses 1.2 to 1.4 cores, and waits for its store. 0.2.0 lets the whole cache be unsaved, so these 135 MB are rewritten in memory, while
we now write from about 50 MB on, to keep room for the largest operation. [Where the store's bytes go](#where-the-stores-bytes-go) follows that up.

Letting garbage gather for a few seconds' writes, however little is live, cut the store's writes by about a fifth. It doubled the space on disk, past twice the data, and was dropped.
Valkey's 40 thousand would be 900 MB a second into each replica's log, which this disk cannot take.

In the first of those sessions, in thousands a second: bursts of cold logins 98, 89 and 58 against Valkey's 85, 88 and 69, and contended trades 71, 71 and 61 against 67, 55 and 69.

## Where the store's bytes go

The same large saves, by `tools/headline.py saves`, with `disk_bytes_written` divided by the commands served. On a busy disk, in four runs of 4 s by turns, we wrote 19 to 22 KB an
operation and 0.2.0 wrote 8 to 12. Short runs end with merges still owed, so the table has the disk in memory and no cgroup, for 6 s, where the counts are steady.

A trace of the store showed a cycle. Changed records reach 50 MB, and half of them are spilled, about 15 MB on disk. Two spills pass the 16 MB at which the store asks for a checkpoint,
which writes 20 MB more. That makes half as much garbage as there is live data, so all 90 MB are merged. **Merges are 57% of the bytes**, spills 25% and checkpoints 18%.
Every write that memory does not absorb is thus paid for more than twice.

| | KB an operation | peak on disk, MB | thousands a second | write p99, ms |
| --- | --- | --- | --- | --- |
| 0.2.0 | 14 to 15 | 196, 237 | 9.4, 10.4, 9.4 | 120 to 145 |
| now | 27 to 29 | 224 to 238 | 7.5, 6.7, 6.8, 9.6, 8.5, 10.5 | 56 to 73 |
| no room kept for the largest operation, which is unsafe | 23 | 275, 289 | 8.3, 9.4, 9.1 | 50 to 66 |
| a checkpoint once spills come to a quarter of the memory, not a 16th | 23 | 235, 238 | 7.0, 7.3 | 63, 72 |
| spills from 5/8 of the limit, not a half, taking an eighth of the records, not half | 25 | | 6.3 | 86 |
| the last two together | 21 to 23 | 258 to 278 | 7.6, 9.2, 8.8, 7.0, 9.6, 7.4 | 70 to 99 |

The machine was overloaded, so the rates show nothing: the unchanged program spans 6.7 to 10.5. Two rounds suggested that the last row was a third faster, and the next three that it was slower.
On the real disk it gave 4.2 and 4.8 against 4.0 and 5.1. It saves a quarter of the bytes for a sixth more space and a worse p99, so **nothing was changed**. Later checkpoints alone
cost little here, and are the thing to time on a quiet machine, with a node of twelve too, since they also leave more runs to read.

*Wrong guess: the room for the largest operation is the whole cause.* Giving it up closes only two fifths of the gap in bytes. A spill still starts at half the limit, since clients are held
at three quarters, so the data never fits. To match 0.2.0 nearly all the cache would have to be unsaved, which is [what killed its nodes](memory.md#bounds-that-do-not-depend-on-sampling). The room could be made only when an
operation moves to a fiber, as all past 4 MB do. We did not build that: the first such write would hold up all others while some 50 MB are written.

## A `SET` that does not wait

We looked for a way to apply a plain `SET` without its key's old header, and found none that is worth having. The header decides the count
of keys and bytes (so `DBSIZE`, and whether the next write gets `OOM`), the key's item in the expiry index, pages to free, and an `expired`
event. All are replicated, so they cannot be settled whenever a node's read happens to land. Settling them at a fixed later position
makes the same read and keeps two versions meanwhile. The reads of queued writes overlap already, so what a cold `SET` costs is that read's
processor time, not its wait.

## Bitmaps by player number

`SETBIT` at a nine-digit id was refused, because a string ended at 10 MB. Raising the limit alone would have one such command write
125 MB of zeros on every node, far past the work limit. So padding makes *holes*: pieces that are not stored.

Taking an absent piece for a hole would need no list, but in a cold run absent also means unread, and `DEL` erases pieces without
reading them, so it must know which exist. The body therefore has a bit for each piece, 2 KB at most, and none for a string that was never padded.

Whatever joins pieces in memory now pays for the result, since holes cost nothing to read: without that, `INCR` on such a key would
allocate 512 MB. Digest and export go a piece at a time past 10 MB. `GET` does not stream within one string, so it ends at half the work limit's bytes.
