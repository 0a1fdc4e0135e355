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
