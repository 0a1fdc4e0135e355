# One budget for the background

**None of this is in the program.** It proved no gain. The code is in 2f40dbee, which is in the history but was merged without its changes.

**The problem.** At 50,000 pooled operations a second on two cores, [259 of 600 seconds missed](where-the-time-goes.md), and only 1 in 25 of those without background work. The goal is 6.

[A later attempt](less-and-even-background.md) kept its lateness by degrees, and a simpler budget.

**The result. The goal is not met, and no gain is proved.** At 46,000, the runs with the changes missed in 14, 25 and 2 of 81 seconds, and those without most of them in 33, 18 and 27. The ranges overlap.
The two serving threads took 1.74 to 1.79 cores throughout, so pacing has little room to work in. Nothing was run at 50,000, or for ten minutes.

## What the code did

- A job worked for 250 µs and rested for 1.5 ms, each job for itself. A spill that got late then ran flat out.
- Its disk calls were not paced: writes of 1 MB, and read-ahead of 2 to 4 MB at once. By our reading of `LocalDisk::overlap`, a call of 1 MB counts as slow, which starts threads, whose calls queue behind each other and so count as slow too.
- Every merge read at four times the pace of the writes and at 32 MB/s or more, and then there was none.
- Weighing the runs after each write took milliseconds and gave way to nothing.

A bare program read 4 KB at a time beside other calls, on the busy development machine. These medians of 60 were our lead: that virtual disk does one thing at a time.

| beside | nothing | a write of 64 KB | 256 KB | 1 MB | a read of 256 KB | 1 MB | a sync | removing 6 MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the slowest read, µs | 76 | 128 | 250 | 943 | 241 | 862 | 85 to 100 | 1,525 |

## Each change by itself

The commit "Try each change to the background by turns, with a trace" reads its settings from a mapped file, and has `tools/tail_trace.py`.
A quiet machine with no steal, `make quick-build` without a profile, row `p46`, 32 s of warm-up. Six runs of eight shuffled turns of 10 s: the upper rows in the odd runs, and the lower ones, with merges spread, in the even runs.
Seconds are by due time, from a coarse histogram, so they miss less often than by `tools/headline.py`. Turns inherit backlogs and owed merges from each other.

| setting | seconds that missed | read p99 of the median second, and at p90, ms | read p99 of each turn | cores of the background |
| --- | --- | --- | --- | --- |
| none | 22 of 90 | 2.9, 19 | 2.8 to 46 | 0.08 |
| earlier completions, longer slices and no second checkpoint, together | 7 of 30 | 3.3, 15 | 3.0, 9.8, 5.8 | 0.07 |
| one budget of processor | **10 of 30** | 4.2, 44 | 27, 9.7, 9.7 | 0.10 |
| the disk in turns of 256 KB | 5 of 30 | 2.5, 13 | 4.5, 2.4, 12 | 0.11 |
| lateness by degrees | 5 of 30 | 2.8, 14 | 8.7, 2.6, 3.5 | 0.08 |
| jobs pause while a loop has not slept for 2 ms | **17 of 30** | 7.7, 45 | 29, 23, 32 | 0.10 |
| all of those | 20 of 120 | 2.8, 8.6 | up to 39 | 0.09 |
| all but the disk's turns | 5 of 30 | 2.7, 9.7 | 3.8, 7.8, 2.3 | 0.09 |
| **all but the pause: kept** | 4 of 30 | 2.8, 6.2 | 4.8, 3.7, 2.9 | 0.12 |
| that, and `SCHED_IDLE` below a lateness of 0.3 | 6 of 60 | 2.4, 5.2 | 2.0 to 5.3 | 0.06 |

Every row's turns overlap the range of the first row's. The runs with spread merges also wrote less (20, 29 and 20 MB/s against 41, 29 and 34), so they may have left merges to the others, which would flatter them.

What went on in the 30 ms around the onset of each stretch of 100 or more reads over 5 ms, in percent, beside the share of all such spans:

| | a spill or checkpoint | a checkpoint | a merge | a job over half late | over 3 ms of background disk calls in 10 | a cold read over 4 ms | a turn over 4 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| without the disk's turns, 127 onsets | 70, 37 | 22, 10 | 93, 81 | 12, 1 | 72, 51 | 3, 0 | 6, 0 |
| all changes, and its variants, 71 | 78, 53 | 23, 15 | 90, 76 | **43, 9** | 56, 41 | 2, 0 | 2, 0 |

## Wrong guesses

- **We expected stalls,** of the disk or of a turn. Under a tenth of the onsets had one. The rest are queues that grow on threads which are 88% busy while a job takes a little more.
- **Steering by the loops' queues failed.** Such a loop often goes 2 ms without sleep, so the pause probably just makes spills late. It is in the commit "Give background jobs one budget of processor and disk", and was taken out.
- **A tighter budget alone is no better,** probably for the same reason. It is kept only with lateness by degrees. Even so a late job is the commonest sign of an onset: the budget is too small for a spill beside a merge.
- The second checkpoint no longer occurs at this rate (60 in 600 s). Its cure can matter only at higher ones, and was not timed there.

## Merges

A merge already goes one range of hashes at a time, and frees its inputs as it goes. So we changed its pace, and did not build a stack of runs for each range, which would change the manifest.
In the store's test, with 6 MB/s of writes over 160 MB, the busiest two seconds fell from 26.9 to 20.3 MB/s, the mean from 11.9 to 11.6, and the most disk used rose from 332 to 348 MB.
On a disk of three times the data, spread merges passed twice the data, which a test forbids. So they are spread only where the disk has more room.

## What to try next

1. Let a spill go before a merge, and begin its lateness sooner, so that it seldom passes a half.
2. `SCHED_IDLE` had the best figures, but also did the least work. A thread without privileges cannot leave that class, so a late job would have to move to another thread.
3. A cheaper request. Pacing cannot take 50,000 through threads that are 88% busy at 46,000.

Not measured: what the budget costs a bulk load, a write-heavy closed loop, a dump or a donor on a busy node, and anything on a disk that is slow but parallel. There, rationed read-ahead waits for each read in turn.
io_uring's workers took under 0.02 of a core in these runs, and were left alone.
