# Preparing writes off the loop

Neither thread is in the product; both are in the history (3bdfef7b, d0e11bda and d36bff2a). [What applying one write costs](cost-of-apply.md) goes on from here.

## The problem

Every node applies every write, on one thread. With 256 MB over 3 GB that took the loop about 6.8 µs for each write of `game`, and 2.4 million operations a second need under 5.
The design asked for one *prepare* stage on other threads, in place of scouting, dry runs and surveys. A profile at 50,000 writes a second gave about a fifth to
disk reads (system calls, filters, checksums, decompression), 11% to probes of the index, and 4% to decoding. The rest was flat.

**Method.** The machine had a load of 45 to 115, and a generator could not hold its rate. So a node of four cores replayed one log of 1.2 million writes of `game`, on 200,000 players with a cache of 30 MB.
That takes 0.13 disk reads a write. The figures are each thread's processor time for a write, three runs by turns. Runs of one program differ by a fifth, so only large differences count.

## Two ways

*A scout thread* runs each queued write dry on the published snapshot, reads its misses, and offers them to the cache. It is "Try scouting logged writes on a thread of their own".
*A read thread* only makes the loop's small disk reads. A node whose client threads read is publishing anyway, so both cases are shown.

| | loop, µs | other thread, µs | thousands a second | stalls in 10,000 writes |
| --- | --- | --- | --- | --- |
| **nothing published** | | | | |
| all on the loop | 4.8, 3.7, 5.6 | | 199, 258, 130 | 5 |
| **read thread** | 3.4, 3.2, 3.8 | 1.2, 1.1, 1.2 | 236, 271, 164 | 5 |
| **snapshots published** | | | | |
| all on the loop | 5.3, 5.4, 4.9 | | 177, 182, 158 | 4 |
| **read thread** | 4.4, 4.4, 4.1 | 1.3, 1.4, 1.3 | 183, 199, 167 | 4 |
| scout thread | 3.8, 5.3, 4.9 | 3.3, 4.8, 4.4 | 192, 106, 106 | 37 to 53 |

We had expected the scout thread to save the loop twice as much as the read thread. It saves no more, and takes three times as much of another core. Letting it look a third as far ahead, or four times as far, did not help.
Our reading is that a dry run on the loop mostly pays for cache misses that the real run would have paid. Its stalls were not traced; nothing holds its records, and it is not asked again after a stall.
Nor could it replace the loop's scouting, which scans, sweeps, large records and small nodes all need. Surveys decide what is logged, so they are another job.

So scouting stays, and a node of four cores or more uses the read thread while its loop is over 60% busy. In all that costs up to 0.5 µs more for each write. A lone read stays on the loop, since a chain would wait for the thread twice at each link.
It was not timed with clients that compete for the same cores.

## Stalls

Apply still stalled once in 2,000 writes. We guessed that it ran out of scouted operations, since it scouts only when it stalls. Scouting in every slice changed nothing:
156, 166 and 180 thousand a second with 2 ms reads, against 164, 170 and 175.

Logging each stall gave the cause. In 373 of 400, the write's own key was not in memory, although scouting had passed it. Nothing held a key that a scout had found, so it could be evicted before its turn.
A scout's lookup now marks the record, and eviction passes over a marked one once.

| with the read thread | before | after |
| --- | --- | --- |
| stalls in 10,000 writes | 5 | 1 at most |
| times that a write is scouted | 0.55 | 0.40 |
| loop, µs | 4.0, 3.1, 4.0 | 3.3, 2.8, 3.2 |
| thousands a second | 170, 201, 150 | 186, 224, 189 |
| the same with 2 ms reads | 182, 179, 165 | 203, 171, 188 |

The counts are firm, and the times are within the noise. The second build also had some unrelated changes.

## What is left

Copying on write is now the largest avoidable cost. Once any thread reads, allocating, linking and unlinking versions take about an eighth of the loop here, and more where memory is slow.
Prefetching the next free cell, the queue's place and the versions to unlink made no clear difference in `snapshot_bench`: 5.8 to 6.2 µs for a `ZINCRBY`, and once 4.0, against 6.1 to 6.6.
Two ideas are untried. A freed cell goes back to its own slab, so the next copy takes a cold one; a short list of freed cells for each size would mend that. And versions are unlinked only after 64 KB more, when their lines have gone cold.
