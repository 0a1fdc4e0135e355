# Less background work, and more even

**The problem.** The goal is ten minutes at 50,000 pooled with at most 6 seconds missed. [65 of 394 missed](where-the-time-goes.md), mostly beside a checkpoint or a merge.
[One budget](one-budget-for-the-background.md) had proved nothing. Finding a cold record also took 1.2 µs an operation.

**The result.** The index takes about half. At 58,000 pooled, two runs of three missed in fewer seconds than any run before the change, and **the third in far more.** Ten minutes were not run.

| 80 s after 40 s of warm-up | seconds that missed | read p99, ms | at p99.9 | MB/s written | seconds over 50 MB/s |
| --- | --- | --- | --- | --- | --- |
| before (8e40048d) | 14, 26, 14 | 5.3, 6.0, 6.5 | 47, 50, 71 | 38, 29, 38 | 23, 9, 21 |
| after | **63,** 7, 9 | **88,** 2.5, 2.9 | **233,** 9.1, 14 | 41, 24, 32 | 13, 0, 0 |

That is one node of twelve on a quiet AMD EPYC machine, from `make quick-build`, by turns, each program with its own data. The node used 1.84 to 1.87 of its two cores, and 1.95 in the bad run.
That run was the first after the load, and had a merge in every second. The machine's cores also waited 6.8 s for the host's in it, against 0.9 to 2.0 in the others. We do not know which was the cause.
If it was the merge, that is the price of even work: a node that has no room for its mean misses in every second, where bursts would have let it recover in between.
**The changes below were timed only together.** Figures for single ones are from profiles and a model.

## What was written, and why

We logged each batch and merge of a node at 90,000 multiplexed, on a busy Intel machine.

- Batches were 23 MB/s. A node with memory for all of ten seconds' changes wrote 11.
- There were three checkpoints in ten seconds: the audit's, one for spills over a sixteenth of the data, and one for 5 s of applying. Each rewrote about 25 MB.
- Every spill of 17 MB was followed by one of 1 MB. Records that were due to leave while their batch was being written counted as unwritten, and set it off. So runs came twice as fast as they had to.
- Over 12 runs force a merge, however little it is worth. Each merge read at four times the pace of the writes, so two read at eight times.
- A fifth of a merge's time went to starting threads. `LocalDisk::overlap` took one long read for a slow disk. The threads' reads then waited for each other, and so kept it thinking that.
- Compressing is 56% of a batch's time. It saves a quarter of the bytes. Pages of trees hardly shrink, and the encoder already stops trying them.
- An audit takes 25 to 30 ms.

Traces at 60,000 pooled showed no long turn and no slow disk before a late stretch. Each began when the jobs together took 15 to 30% of a core.

## Merges, in a model

A temporary test gave the real store, on a simulated disk, 500 s of skewed batches: 14.6 MB/s over 1.8 GB. Each row adds to the one above, unless it is indented.

| | MB/s written | in the second at p90, p99 | mean runs | most disk, GB |
| --- | --- | --- | --- | --- |
| as before | 41.0 | 62, 89 | 23.6 | 3.29 |
| no small spills | 37.1 | 61, 80 | 18.7 | 3.36 |
| a checkpoint at a quarter of the data, so 50 for 61 | 36.9 | 62, 80 | 18.7 | 3.35 |
| 20 runs force a merge | 34.6 | 60, 79 | 21.4 | 3.39 |
| — each merge at the pace of its inputs, from the earlier budget | 34.5 | 60, 76 | 28.0 | 3.48 |
| — each at twice the writes | 34.5 | 50, 70 | 27.6 | 3.50 |
| — all together at 2.5 times, and late only from 48 runs | 33.5 | 45, 48 | 29.7 | 3.58 |
| — **all together at 3 times, and 16 runs: kept** | 34.8 | 52, 64 | 23.8 | 3.40 |

The model's hot set is small, so it understates what a checkpoint costs. Slower merges mean more runs for each lookup, which is why the evenest row lost.
All of this holds only where the data takes under about a quarter of the disk.

**On a tight disk the bound of twice the data held by luck.** The test of it failed after a change that only moved the simulator's random draws. Of 12 seeds the old code broke the bound on 9, by up to 4%.
Merges there now run flat out from 1.3 times their goal of garbage, not 1.4. Two of the 12 still break it, by 1 and 2%.

## The pace of jobs

- A spill went at a seventh of a core until it was late, and then flat out. Now its rests shorten by degrees. Merges do the same, which made their second set of threads unnecessary.
- While the cores are full, all jobs share one seventh. Merges wait for a batch, since the earlier budget had made spills late by sharing with them.

## Not done

- **`SCHED_IDLE`.** A thread without privileges cannot leave it. It would starve beside other programs, perhaps while it holds the lock of the allocator's one arena.
- **`sched_yield` in place of rests.** By our reading, what that gives away differs between kernels, and it would use up a CPU quota. Not timed.
- **A better choice of what to spill.** In a model of the list alone, keeping records that were changed twice wrote 12% fewer at 75,000 and 20% at 150,000. It needs a mark at every edit. Spilling a quarter of the list in place of half wrote 7% fewer, in twice the runs.
- **No checkpoint for 5 s of applying.** That is the bound on a restart, so it stays.
- Seconds with a checkpoint and an audit still miss most: 5 of 16 in the two good runs, against 11 of 144 others.

## Finding a cold record

We had blamed the searches of the runs. But 3% of lookups pass each of about 25 filters by chance, and only the first run that passed had its lists prefetched. So every second lookup went on with a dozen loads, one after another.
`Locator` takes all candidates through four steps, and passes a run without touching its segment. That takes 16 bytes more for each segment, and a few KB for each thread.

The index's functions fell from 6.4% of a node to 3.3%, or from 1.2 µs an operation to 0.7. Those are single profiles of development builds, at 90,000 and 70,000 multiplexed, over different stacks of runs.
Over a quarter of the rest is the instruction that prefetches a filter's word, which we take for misses of the TLB.
