# Why two cores cost more than in 0.4.0

**The problem.** As one of twelve at 50,000 pooled operations a second, a node took [33.8 µs an operation, where 0.4.0 took 25.7](busy-cores.md). The goal was 0.6 of 0.4.0.

**The result.** Most of the gap comes from serving reads on one core while the other applies writes. With all connections on the loop, and a second thread that only sends, the same program takes 3 to 7 µs less.
**But that loop is nearly full at 42,000, so it gains nothing at 50,000, and the goal is out of its reach.**

All figures are from a machine with three or more runnable threads to a core, whose speed drifted by up to a third. So trust the counts, and the comparisons that were made by turns within a run. No run here shows that the latency limits are kept.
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

Two commits were made for a later release. The commit "Let a loop go on while other threads make its sends" has the loop finish a send only when it next touches that socket. A socket whose handler waits for a drain sends for itself, since a stream of messages could otherwise hide every drain.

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

## What is left

A loop with all connections spends 29% of its time in calls that another thread could make: 10% on disk reads, 10% on sends, and 9% on receives and epoll. Moving those might let it hold 50,000 at about the cost of 0.4.0.
To reach 15 µs would take far more. Sockets, disk reads, spills and merges alone come to 14 in 0.4.0.
