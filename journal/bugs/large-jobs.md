# Large jobs

**The problem.** The work limit was a million units and 48 MB *touched*. Ordinary jobs passed it: BullMQ's `removeOnComplete` at 40,000 old jobs, a `ZUNIONSTORE` into 400,000 members, a month of bitmaps, 200 items for a wide Bloom filter.
A refused script is undone, so a queue that had fallen behind never recovered. Five of the 34 recorded cases failed. The goal was that what Valkey does in a second runs at the defaults.

This ends the caps of [raised-work-limit-stops-the-cluster.md](raised-work-limit-stops-the-cluster.md). All of it is under behaviour 4.

## Charging what is held

A record counts while a command uses it, and a command's scratch memory counts until it ends. Savepoints already mark those spans, so releasing one gives both back (`cache/working_set.h`).
Undo entries go then too, if the record was first written after the enclosing savepoint: going back to the original needs none of them. Without that, a loop of `INCR` on one key ran out of bytes.

Ordinary writes must not pay for this. They keep the old count, which is an upper bound, and give up at a quarter of the limit. The run in slices that follows counts exactly, and it alone can fail for bytes.

Which records are shed is decided by the log and the data alone. Letting each node shed by its free memory was the first plan. But a script that jumps about in a 512 MB bitmap would then take a disk read for six units,
which by our estimate is minutes at the limit. A cost that must be charged has to be the same everywhere.

## Where changed records go

Only the last of these was built.

| option | why not |
| --- | --- |
| Write new pages straight to the cache, since nothing points to them yet | It covers `STORE` and `COPY`, but not a script that changes existing keys or pieces |
| A scratch space in the store | Dry runs would get into checkpoints, and the commit would have to move every record while reads see one state |
| Keep the edits and not the values | The commit still has to make all the values at once |
| Hidden runs in the store, shown at the commit | It reaches into merges, manifests and catch-up |
| **A private file, drained after the commit** | Chosen. The commit only forgets old values. The drain is an ordinary write in the store's order, so checkpoints, digests and donors needed no change |

Reads of drained records wait for the drain and do not look in the file. That spared a merge of the file into scans. A reader of an older snapshot cannot get a cold old value afterwards, and starts again on a checkpoint.

## Wrong guesses

- **The script that moves due jobs was not short of bytes.** It still failed with all the above. Lua hashes at most 32 bytes of a string, so 12,000 jobs that differ only in an id shared one chain, and were rightly charged for quadratic work. Long strings are now hashed whole.
- **Absent keys are not free.** BullMQ deletes several keys for each job that mostly do not exist, and each kept a slot of about 150 bytes. They are now forgotten when their command ends.
- **Running again does not work beyond memory.** A script that read 150,000 keys of 1 KB made 5 million disk reads in 33 s and never finished its survey, since each cold run lost what the last had read. Such a run now waits at each miss.
  A dry run that misses often goes on once without reading, only to list names, and later runs read ahead by that list.
- **Cutting a survey short because its start was warm** put a cold tail of 100,000 single reads into the log. It is now cut only if at most 4,096 records are cold, or a like survey has just finished too late.
- **A shed record is not free either.** At 270 bytes for each changed record, a script that rewrote 150,000 cold keys got a node of 256 MB killed. With its two stubs and what the commit adds, such a record takes about 530.
  That is now charged, and the commit has the cache make room first. That was not enough: the cache stayed at 130 MB, since it cannot empty a slab that has a pinned record or a transaction's copy in it.
  A large operation now unpins what is idle, and keeps its copies outside the slabs.
- **Doubling the limit made old bursts fatal.** A reply's buffer went from 32 to 64 MB unannounced, and a full node peaked at 265 MB. With room made first it peaks at 230.
  A transaction of 22 MB killed its own node by its copies, and one of 900,000 arguments another node. Room is now made for the copies, they are charged, and the arguments keep the request's limit.

## Units

A command gets a unit for each 48 bytes of memory. A script gets 5 million at most unless the setting says more, since on a node of 4 GB an endless one would hold all writes for half a minute. One that only computes keeps the old million.
The price: an endless loop that calls commands now holds writes for 0.5 to 3 s, about five times as long as before.

## Requests

Raising the size of a log entry would have cost every replica several copies of it, in its 256 MB. So a large request goes in parts, which are kept as records until the last one. Keeping them only in memory would lose them at a checkpoint between two parts.
The client buffers did not grow, since many other limits follow them. One transaction at a time may pass them instead. `lockstep find` does not look inside a request in parts.

## Measured

Two nodes of 256 MB and a replica on three cores of a very busy machine, with files in memory. These are single runs, so they show only the order of size. The slowest plain read meanwhile took 1 to 28 ms.

| job | here, s | Valkey, s |
| --- | --- | --- |
| `ZUNIONSTORE` into a million | 0.63 | 3.12 |
| `SUNIONSTORE` into a million | 1.22 | 0.24 |
| `SORT ... STORE` of a million | 1.11 | 0.27 |
| `BITOP OR` of 30 times 6 MB, mostly cold | 0.36 | 0.37 |
| 4,000 `SETBIT`s in 4,000 existing pieces (122 MB to the file) | 0.69 | 0.00 |
| a script moves 40,000 jobs of 1 KB | 0.71 | 0.11 |
| a script sets 150,000 keys of 1 KB (109 MB to the file) | 1.22 | 1.20 |
| a script calls `INCR` a million times | 0.43 | 0.39 |
| `XGROUP DELCONSUMER` of 300,000, every other pending entry | 0.44 | 0.10 |

BullMQ 6.9 with 100,000 completed jobs trimmed them to 100 in one script of 1.2 s. Its first try got `TRYAGAIN`, so one job stayed active until BullMQ would count it as stalled.
A script over 150,000 mostly cold keys of 1 KB takes about 5 s: `TRYAGAIN` two to five times, and then 0.8 to 1.3 s in the log.

On a node of 4 GB, sharing its cores with tests, a `ZUNIONSTORE` into 2 million took 3.0 and 3.8 s, and one into 5 million 5.4 and 7.4 s, with a peak of 571 MB. Both were answered `INDOUBT` and completed. No larger one was run.
A follower with `--memory 64mb` peaks at 63 MB under small writes, where it had been seen at 128, and at 93 MB for one write of 80 MB.

Still refused in 256 MB, though Valkey needs under a second: an `XAUTOCLAIM` of 300,000 in a script, and a script that changes more than about 300,000 small keys or 180,000 of 1 KB, whose slots do not go to the file.

## What the higher limit costs other writers

An operation that is bound to end at the limit now runs five times as long first. At the nominal half microsecond, five million units take 2.5 s, which is past a write's deadline. Two such operations showed it, on a busy machine:

| Operation | Others waited before | With the higher limit |
| --- | --- | --- |
| A script that restores a damaged stream of 12 million items 20 times | 0.5 s | 2.3 to 3.0 s, and got `INDOUBT` |
| A `SUNIONSTORE` that names a set with a member of 1 MB 100,000 times | 0.4 to 0.5 s | 1.2 to 2.0 s, and got `INDOUBT` in one run of four |

Walking a stream's listpack was priced by its bytes, as if items were long. Behaviour 4 charges four times as much, and the first wait is 0.9 to 1.3 s. The second is unchanged.
