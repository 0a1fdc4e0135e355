# What stalls a multiplexing node, and fewer bytes in the background

**The problem.** With multiplexing clients a node missed its p99 of 20 ms with processor time to spare: at 105,000 on two cores, and at 175,000 on eight. [Samples a second apart](where-the-time-goes.md) pointed at checkpoints.
The background also took 2.4 µs an operation, and we set out to halve that and its bytes.

**The result.** What stalls is the loop, which apply saturates. The background is not the cause.
Spills write about a third less. All writing falls by 38% in a model, which is **short of half.** The store's threads took 0.09 to 0.11 cores at 75,000, against 0.17 in one run before.
**No gain in the highest rate is shown,** since every real run here was on a busy machine or overloaded.

The commit "Trace what late entries wait for, and model spills and merges" has the trace, its reader, the switches and the second model below.

## What late entries wait for

The trace has a span for each long turn, slice of apply, wait for a cold read, batch, read, write, sync and removal. An entry is late if it is applied over 15 ms after its stamp.
These are one node of twelve on 32 AMD EPYC cores, from `make quick-build` without a profile, for 20 s each, before the changes below. With the trace and a busy host, all were well past the rate that holds. So they show what binds in an overload, and not the edge itself.

| % of the time from a late entry's arrival until it is applied (and of all time) | 2 cores, 110,000 | 8 cores, 175,000 | 8 cores, 200,000 |
| --- | --- | --- | --- |
| the loop applies | 74 (68) | 79 (78) | 74 (71) |
| apply waits for a cold read | 3 (5) | 5 (5) | 17 (19) |
| apply waits for unsaved records' room | 0 | 1 at most | 0 |
| a checkpoint is being written | 17 (15) | 3 (3) | 4 (3) |
| the store is in a write to the disk | 7 (7) | 16 (16) | 17 (18) |
| cores of the loop; of the node | 0.89; 1.6 | 0.97; 2.6 | 0.93; 2.8 |

- **The spare cores are of no use to the loop.** The second node, which has the same writes and its files in memory, also applied for 61 to 78% of the time in the runs on eight cores, and lagged by 20 to 30 ms.
- Milder runs agree. With 8% of entries late, at 75,000, apply had 72% of their time and 46% of all; checkpoints had 3% and 4%.
- Syncs took 9 ms at most, and there were no removals. No cold read took over 25 ms; most slow ones waited for their loop to end a slice of 4 ms. Bounces were not traced.
- **An overload feeds itself.** Backlogs and client buffers took the cache from 140 to 110 MB. The room for unsaved records is the cache less 64 MB, so it fell from 76 to 45, and disk reads rose from 0.27 an operation to 0.4. Nodes also held all writes for 300 ms at a time.
- `MemoryBudget::fit` took up to 29 ms of the loop. In the one run that traced it, that was the allocator's purge (nine in 30 s, 4 to 17 ms). A run with the changes below and no overload had none. It is not mended.

## Which records to spill

A spill took the newer half of the changed records once they had 44% of their room. So on average a third of the room was in use, and the pages of a leaderboard, which each change every second or two, were written again and again.
A model of the list alone, with the game's writes at 75,000 a second and 90 MB of room, gave these MB/s of records. Its leaderboard is larger than the real one.

| which leave | at most 39 MB stay | 62 MB | no limit |
| --- | --- | --- | --- |
| the newer half, as before | 36.9 | 26.6 | |
| the newest 10 MB | 34.4 | 23.7 | |
| **by CLOCK, on a count of up to three changes** | 31.8 | **21.8** | |
| by changes a second, sorted | 28.6 | 21.1 | 16.4 |

So the choice by itself gains 14%, and the room by itself 28%. We had expected the choice to matter more. Halving the counts, or counting to 7 or 15, changed the result by 1%.
The count lies in the list's entry, which a change loads anyway. Records are moved a few at a time, so no turn is long.

The bound on unsaved records is as it was. Those that stay now have 57% of it, a spill gathers in the next 17%, and clients wait from 95%, not 75%. A checkpoint goes in up to five equal parts, since a part frees its room only at its end.

| MB/s of batches as stored, one run each | before | after |
| --- | --- | --- |
| 75,000 on two busy cores | 16.2 | 11.3. With only 30% of the room staying, and a smaller cache, 17.2 |
| overloaded at 175,000 and 200,000 on eight | 46.9, 52.7 | 35.3, 41.0 |

**The cost.** A checkpoint is larger, by a quarter in the first row and two to three times in the second, and more of a node's memory is usually unsaved. Clients wait when a spill has fallen a fifth of the room behind, where it was a quarter.
In the overloads they were held for 59 and 349 ms of 20 s, against 617 and 55.

## Merges

Once spills left out the busy records, eight neighbours had little in common: merges of 57 MB gave 52. A second model gave the real store 600 s of such batches on a simulated disk, at a quarter of the size. Figures are scaled to 100,000 writes a second over 2.5 GB.
Each row adds to the one above, unless it is indented.

| | MB/s of batches | MB/s in all | mean runs | most disk, GB |
| --- | --- | --- | --- | --- |
| spills as before | 26.2 | 62.0 | 29 | 4.2 |
| — and merged only after their checkpoint | 26.2 | 60.4 | 30 | 4.4 |
| spills by CLOCK, in more room | 16.1 | 48.9 | 40 | 4.4 |
| merged only after their checkpoint | 16.1 | 45.8 | 30 | 4.4 |
| — merges of 16 runs, not 8; of 24 | 16.1 | 44.9; 44.7 | 44; 41 | 4.5; 4.3 |
| **the newer indexes may take a 16th of the memory, not a 32nd** | 16.1 | **38.6** | 27 | 5.0 |
| — merges of 12 runs; of 24 | 16.1 | 37.7; 36.8 | 34; 43 | 5.0; 5.2 |

All rows have the new bounds on runs, 60 and 80, so the first is not quite the old program.

- **We took garbage for what sets off a merge of everything. It was the index:** 8 MB of it, after 1.1 GB of garbage where 1.8 were allowed. The change costs up to 8 MB of cache and 0.6 GB of disk. The model lacks the cache, so it leaves out the few percent more that this spills. No real run was long enough to show it.
  It applies only above 1.6 MB/s of batches. Without that condition the simulator's draws moved, and `ColdKeysThatExpireTogetherHoldUpNobody` failed on its seed (one of eight). That is a fault of the sweeps, when the fastest reader has the duty, and it is still there.
- Wider merges save next to nothing, for a third more runs in every lookup. Their runs keep more garbage, so everything is merged sooner.

**Reading ahead** is one call to io_uring, where `LocalDisk::overlap` started threads. With the threads switched back on, `clone3` was 20% of the merges' samples; in the old program it was 6 to 15%.
Merges took 0.04 cores to write 20 MB/s, and 0.11 for 26 with threads, but the host took 5% and 17% of those runs. The old program took 0.10 for 44 MB/s, mostly in one long merge of few inputs, so there is little gain in such a merge.
The price is that up to 2 MB reach the disk at once, for 2.5 ms on a busy one, and cold reads may queue behind them. That was not timed with pooled clients.

Each run's buffer is now a ring, so nothing is moved within it. `memmove` is still a fifth of a merge, so that gained little: the cost is the first touch of what the disk has written.
A walk also waited for the disk whenever it could not fill its window, though it had the block that it needed. With that mended, the test of a catch-up on slow disks passes on the two seeds of twelve on which it had failed.

**Weighing the runs** was about 15% of the merges' samples with 40 runs. It now takes 64 samples of a small run, not 256, and overlaps their loads. With 43 runs it was still 14%, of a thread that had less else to do, so no gain is proved.

## Under twice the data, by design

On a disk of three times the data, the files passed twice the data on some seeds. A write that found merges behind waited until they had read four times its size, and by their count that includes what a window reads twice.
That freed just what the write added, so the files stayed wherever they had got to: at 1.94 to 2.02 times the data, on six seeds.

The multiple now rises from 4 to 12 as the files go from 1.6 to 1.8 times the data. On 24 seeds the peak was 1.83 to 1.94, for 6% more written and waits of twice the length. The test now runs six seeds.
A wait still ends after 240 ms, so a disk that is far too slow can pass the bound. Open files count toward the merges' lateness too, since more runs had broken the test of those.

## Not done

- **An audit without a checkpoint.** Checkpoints every 20 s would save 11% of the batches in the first model, but each second of a checkpoint's age adds 0.4 s to a restart. From 150,000 on, the bound on a restart forces them anyway.
- **More room for unsaved records.** With 90 MB staying, the first model writes 16% less again. The 64 MB that are kept free guard against being killed for memory, and we did not touch them.
- **Leaving out of a merge what a later checkpoint has replaced.** The index can only say that a key may be there, so the later runs would have to be read too.
- **LZ4** is half of a spill, as before. Writes are still of 1 MB: late entries met them no more often than others did.
