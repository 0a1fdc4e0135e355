# Why two cores cost more than in 0.4.0

**The problem.** As one of twelve at 50,000 pooled operations a second, a node took [33.8 µs an operation, where 0.4.0 took 25.7](busy-cores.md). The goal was 0.6 of 0.4.0.

**The result.** Most of the gap comes from serving reads on one core while the other applies writes. With all connections on the loop, and a second thread that only sends, the same program takes 3 to 7 µs less.
**But that loop is nearly full at 42,000, so it gains nothing at 50,000, and the goal is out of its reach.**

[Later runs on a quiet machine](#on-a-quiet-machine) found a second way, longer turns, which saved 16 to 30%. It costs latency and the rate of pooled writers. **We kept neither, so the regression stands.**

Up to that section, all figures are from a machine with three or more runnable threads to a core, whose speed drifted by up to a third. So trust the counts, and the comparisons that were made by turns within a run. No run here shows that the latency limits are kept.
The node had two cores, and 256 MB over a million players. The generator, the second node and the one replica shared two more. Release 0.4.0 was built with `-O3` and link-time optimization, and the rest with `-O2`. We did not measure what that is worth.

## Side by side

At 35,000 with `--spin`, after 40 s of warming, one run each.

| for each operation | 0.4.0 | now |
| --- | --- | --- |
| receives, sends | 1.03, 1.03 | 1.04, 1.04 |
| `epoll_wait` | 0.35 | 0.73 |
| context switches | 0.13 | 0.36 |
| disk reads, and their batches | 0.28, 0.04 | 0.29, 0.08 |
| cache lookups | 5.3 | 4.1 |
| entries, for each second | 420 | 1,090 |
| the cache, in MB | 176 | 161 |

| µs in the profile | sockets | scheduler | other kernel | disk reads | cache | parsing, replies | commands, apply | the rest | in all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 8.9 | 1.2 | 1.6 | 2.9 | 4.2 | 0.9 | 2.4 | 5.2 | 27.1 |
| now | 9.8 | 3.1 | 2.3 | 3.6 | 5.1 | 2.2 | 3.7 | 6.9 | 36.6 |

No function stands out: everything is slower. In the ten seconds before these profiles the totals were 30.3 and 32.5, which shows the drift.

## One change at a time

The counts pointed at wake-ups and at the number of entries. **That guess was wrong.** Each setting had ten turns of 0.8 s in one run at 35,000. These are medians for the two serving threads, without spills and merges.

| setting | µs | the loop's part | context switches |
| --- | --- | --- | --- |
| as before | 32.1 | 15.2 | 0.33 |
| entries 2 ms apart, as in 0.4.0 | 32.0 | 15.5 | 0.32 |
| the kernel's usual time slices | 32.2 | 15.5 | 0.34 |
| disk reads always gather for 1 ms | 32.1 | 15.5 | 0.33 |
| that, and naps on both threads | 31.7 | 15.2 | 0.20 |
| **all connections on the loop, with overlapped sends** | **25.1** | 19.4 | 0.17 |
| the same, sharing from four sends and not eight | 26.1 | 18.9 | 0.14 |
| the same, but the loop sends until its helper has woken | 26.5 | 19.9 | 0.12 |

At 42,000 the loop's way took 26.9 against 30.0, and the loop ran or waited for its core 94% of the time. At 5,000 it took 75 against 93. There fewer entries do matter, and saved another 4 to 6.
In a closed loop on hot data it lost, with 124,000 a second against 161,000.

We could not tell how much of the split's cost is apply's copies, and how much is memory that moves between cores. The one run for that drowned in noise.

## What was built from it

Two commits were made, and [taken out again](#why-nothing-was-kept). The commit "Let a loop go on while other threads make its sends" has the loop finish a send only when it next touches that socket. A socket whose handler waits for a drain sends for itself, since a stream of messages could otherwise hide every drain.

With "On two cores, keep all connections on the loop while it keeps up", a loop shares its connections once it has been 95% busy for 150 ms. It takes them back when both threads together use under 1.4 cores. Attempts that fail grow rarer, to one a minute.
Larger nodes are as before: they have time to spare, and their reads need not wait for apply.

One node on two cores with all data in memory. Medians of six or seven runs of 2 s, by turns. The closed loops' quartiles lie up to 30% from their medians, so their small differences mean nothing.

| | 0.4.0 | before | with both |
| --- | --- | --- | --- |
| µs at 5,000 | 54.7 | 61.3 | 59.5 |
| µs at 30,000 | 23.3 | 26.8 | 24.2 |
| its read p99, ms | 3.7 | 1.8 | 2.6 |
| µs at 30,000, with 40% writes | 21.7 | 29.9 | 25.6 |
| the same, just after an overload | 24.7 | 38.6 | 37.0 |
| tracking clients, thousands a second | 104 | 81 | 88 |
| pooled | 107 | 116 | 104 |
| multiplexed | 249 | 601 | 595 |

As one of twelve at 30,000, the serving threads took 31.3 µs against 34.6, in one run each. At 50,000 the loop shared its connections throughout.

## On a quiet machine

The commit "Try naps, huge pages for code and heap, and cheaper socket calls" has the settings and the script. It was built on d6aa59b1, by `make quick-build`.
Within one run of a row the settings took turns of 0.2 s in a shuffled order, for 14 to 16 rounds. A cell is the serving threads' time for a command, as a share of the first row's in the same round: the median, with the quartiles in brackets.
Each column is a single run. Sends were not shared, except where a row says so.

| setting | `p50` | `s40` | `m50` | `pooled2` |
| --- | --- | --- | --- | --- |
| none, in µs | 31.7 | 35.9 | 26.3 | 16.8 |
| overlapped sends | 1.00 (0.90-1.15) | | | 1.05 (1.01-1.11) |
| those, and all connections on the loop | 0.91 (0.80-1.02) | **0.80** (0.77-0.87) | **0.73** (0.69-0.77) | 1.05 (0.98-1.09) |
| naps: the loop wakes at most every 0.5 ms, the client thread every 0.3, and disk reads gather for 1 ms | **0.81** (0.74-0.89) | | | |
| naps of 1 and 0.5 ms, with disk reads sent in each turn | **0.80** (0.76-0.87) | **0.84** (0.80-0.90) | **0.70** (0.67-0.75) | |
| disk reads always gather for 1 ms | 1.05 (0.95-1.13) | | 0.96 (0.95-1.02) | |
| entries 2 ms apart | 1.01 (0.90-1.17) | | 0.93 (0.88-0.96) | |
| the program's code in huge pages | | 1.00 (0.97-1.06) | | 1.02 (1.01-1.07) |
| the heap's nearly full ranges in huge pages | | 0.96 (0.91-1.04) | | |
| `send` and `recv` without the C library's cancellation points | | 1.03 (0.96-1.06) | | 0.98 (0.95-1.02) |

**We had guessed at cold instruction caches and page tables, and that found next to nothing.** (We asked the kernel for the huge pages, and did not check how many it gave.)
Edge-triggered sockets were not timed: a thread that has been held throws its events away and asks again, so requests went unanswered.

What does matter is the length of a turn. In `p50` the threads hardly slept, with 0.03 context switches a command, and naps still saved a fifth. So the cost is not the sleep. We take it to be what each turn pays once:
a look at epoll, a batch for the disk, a snapshot, and waking the generator. A thread that is nearly full has long turns by itself. That would explain why 0.4.0, whose loop was 95% busy, looks cheap and misses the limits.
The naps above showed no such gain on a crowded machine, and nor did a later try there.

### Why nothing was kept

**All connections on the loop** leaves that loop 96 to 98% busy in all three rows, which is how 0.4.0 missed the limits. In `pooled2` it served 7% less.

**Overlapped sends** gained nothing on two cores or in `pooled8` (0.99 of the rate). Tracking clients on eight cores made 138,000 a second, 2.3 times what the loop makes alone. The sharing that we have made [2.1 times](busy-cores.md#sharing-sends) on another day.
The two were never run side by side, and that difference is too small for a design in which a socket's counts lag its sends.

**Naps** slow whoever waits for each reply. The commit "Space the turns of a loaded two-core node" therefore bounded them by a sixth of the time between one caller's requests, and by 0.5 ms, and left them out while apply waited for the disk.
On a busy machine, with 1 ms syncs, a closed loop of 32 connections lost nothing (1.04 of its rate, 0.93-1.13). But 128 connections with 40% writes made **0.84** (0.80-0.91): a write passes each thread twice, and holds its connection meanwhile.
A run of `p50` on the quiet machine pointed the same way. It still had the backlog of its cold start, and worked it off at 55,000 a second without naps, 52,000 with the short ones and 50,000 with the long ones, which left over a third of both cores idle.
So naps save time that the node has to spare, and take away headroom, which is what keeps the limits. That backlog also means that none of these runs shows what a setting does to p99.

## Where a node's microseconds go

Commit d6aa59b1 with `-O2`, as one of twelve at 50,000 with `--spin`. It is one profile of 8 s, on a lightly used machine that was faster than the quiet one. Without the profiler the total was 24.7.

| sockets | scheduler | other kernel | disk reads | cache | commands, apply | parsing, replies | libraries | loop, log | spills, merges | in all | the floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8.7 | 1.9 | 1.6 | 2.8 | 3.6 | 2.8 | 1.3 | 2.2 | 0.7 | 2.2 | **27.8** | 6 to 7.5 for I/O alone, and 11 to 12 with the commands and store of 0.4.0 |

The serving threads spend 14.0 in the kernel and 11.6 outside it. An operation makes 2.66 system calls, of which 2.07 are receives and sends. The costliest function of ours is the index's probe, at 1.1.
The floor comes from bare programs, on another day.

## What is left

Naps for multiplexed connections alone were not tried. They gained most, and have no pool to fill. Nor did we try static linking or the allocator's settings, or trace the cache's missing 15 MB, which cost about 0.01 disk reads an operation.

A loop with all connections spends 29% of its time in calls that another thread could make: 10% on disk reads, 10% on sends, and 9% on receives and epoll. Moving those might let it hold 50,000 at about the cost of 0.4.0.
To reach 15 µs would take far more. Sockets, disk reads, spills and merges alone come to 14 in 0.4.0.
