# What the fixes cost in speed, from 0.3.0 to 0.6.0

All sections but [the last](#060-against-050) compare with 0.3.0. Both programs are from `make build`, and ran by turns, three times each, on one virtual machine with 32 AMD EPYC cores that ran nothing else.
The new one is 3f4b242, which has the changes to the way of a request. Nothing was tuned to win the cost back.

```sh
tools/headline.py --dir DIR --cores 0-21 two twelve --rows pooled2,strict,mux2,p50,m50,m75 --seconds 3
```

One node on 2 cores with its data in memory, in a closed loop. Thousands of operations a second:

| clients | 0.3.0 | new | of medians |
| --- | --- | --- | --- |
| pooled | 121, 115, 112 | 115, 103, 133 | no change that shows |
| pooled, strict | 107, 106, 109 | 100, 91, 110 | 7% less |
| multiplexed | 697, 626, 719 | 366, 295, 350 | **half** |

One node of twelve, in 256 MB with 1 GB of data. Read p99 in ms; the limit is 5 pooled and 20 multiplexed:

| clients, and thousands offered | 0.3.0 | new |
| --- | --- | --- |
| pooled, 50 | 1.4, 38, 1.3 | 5.3, 14, 1.7 |
| multiplexed, 50 | 4.7, 8.5, 5.0 | 11, 16, 12 |
| multiplexed, 75 | 8.6, 15, 5.3 | 24, 401, 176 |

The host took processor time from the second pair of runs (7.6 and 1.9 s, against under 0.7), which probably explains 0.3.0's 38 ms.

Multiplexing clients pay nearly all of it. A read between two writes used to ride on the next write and run on its own node alone, which was
unsound: the write could pass a read that then failed. Such a read now waits, or is logged and run by every node. The second table
understates that for a real cluster, because the eleven nodes that it stands in for log only writes.

## With the second batch of fixes

The same method, with 0570966, in which every write also waits one round between replicas. The host took under 0.9 s from any run.

| | 0.3.0 | new |
| --- | --- | --- |
| pooled, thousands a second | 134, 118, 111 | 128, 119, 115 |
| pooled, strict | 117, 112, 105 | 99, 101, 110 |
| multiplexed | 731, 674, 734 | 340, 334, 370 |
| one of twelve, pooled at 50: read p99, ms | 2.9, 2.9, 3.2 | 8.7, 4.0, 2.3 |
| the same: write p50 | 2.1, 2.3, 2.6 | 3.6, 2.8, 2.5 |
| multiplexed at 50: read p99 | 5.4, 5.1, 8.0 | **97, 95, 71** |
| multiplexed at 75: read p99 | 8.2, 6.9, 9.6 | 23, 35, 28 |

The rates did not fall further. The tail at 50 multiplexed is six times what it was after the first batch, and worse than at 75, which runs after it. In the simulator the added round costs each write 2 ms, at 12 to 1,000 nodes.

That looked like one stall of the loop, but we found none. On four shared cores, at 10 to 50 thousand a second, an `ECHO` every 3 ms on a connection of its own never waited over 29 ms, and the kernel's figures
put that down to running and waiting for a core. A build that logged each holding back of all writes logged none at 25 thousand. What does happen a few times in a run is that a logged `GET` of a save of 100 to 260 KB
outgrows the room for its reply and bounces, which holds up everything on that one shared connection for two more rounds. That is the likely cause; we could not repeat the run on 22 quiet cores. It does not grow with the
data, and with 20 ms added to each disk read the slowest answer at 10 thousand took 123 ms.

## With the third batch

The same method, with d0dd05b. The host took 3.4 s from the second new run and 8.3 s from the third of 0.3.0, and under 0.6 s from the others.

| | 0.3.0 | new |
| --- | --- | --- |
| pooled, thousands a second | 115, 111, 117 | 138, 95, 112 |
| pooled, strict | 115, 96, 115 | 113, 97, 101 |
| multiplexed | 761, 724, 751 | 304, 348, 315 |
| one of twelve, pooled at 50: read p99, ms | 2.8, 3.0, 25 | 7.9, 4.9, 2.1 |
| multiplexed at 50: read p99 | 4.5, 6.4, 7.2 | **41**, 13, **152** |
| multiplexed at 75: read p99 | 7.7, 7.9, 9.2 | 17, **122, 219** |

The multiplexed tail comes and goes at either rate, so it is not tied to the row at 50.

## The other rows

fb61085, which is the third batch whole, by the same method. The host took 3.6 s from the second new run, and at most 1 s from the others.

```sh
tools/headline.py --dir DIR --cores 0-21 two eight logins saves --rows lone,pooled2,get16,trades,board,pooled8,logins,saves --seconds 3
```

| thousands a second | 0.3.0 | new | of medians |
| --- | --- | --- | --- |
| pooled, 2 cores | 125, 115, 122 | 117, 116, 110 | 5% less |
| pooled, 8 cores | 351, 222, 278 | 231, 193, 263 | 17% less, within the spread |
| hot `GET`, pipelined 16 | 1,577, 1,542, 1,726 | 1,464, 1,348, 1,371 | **13% less** |
| contended trades | 103, 93, 102 | 89, 88, 98 | 12% less |
| cold logins | 107, 71, 79 | 77, 84, 100 | no change that shows |
| large saves | 11.7, 8.5, 8.7 | 8.8, 8.5, 11.2 | no change that shows |
| a lone `SET`: median, ms | 0.89, 1.2, 1.1 | 1.3, 1.5, 1.4 | **0.2 ms more**, about the added round |
| hot `GET` beside a board's rebuilding: p99, ms | 5.7, 7.6, 6.5 | 7.0, 8.1, 6.4 | no change that shows |

## With the last batch

The first method, with 39a5760, after which only tests and documents changed. The host took up to 2 s from a run.

| | 0.3.0 | new |
| --- | --- | --- |
| pooled, thousands a second | 106, 103, 122 | 107, 118, 125 |
| pooled, strict | 94, 95, 113 | 100, 97, 104 |
| multiplexed | 609, 616, 799 | **301, 299, 350** |
| one of twelve, pooled at 50: read p99, ms | 13, 3.1, 2.3 | **5.3, 6.4, 5.8** |
| multiplexed at 50: read p99 | 11, 6.5, 5.2 | **64**, 15, **96** |
| multiplexed at 75: read p99 | 16, 8.1, 9.6 | **60, 28, 524** |

So the fixes as a whole halve what multiplexing clients get, and lengthen their tail. The pooled rate is as it was, but its read p99 now missed 5 ms in all three runs.

## With watches in the log, and one seed for each request

The same method, with 2865a4c. What changed after it is off the way of these requests. The host took up to 13 s from a run of 0.3.0, and 4 s from a new one.

| | 0.3.0 | new |
| --- | --- | --- |
| pooled, thousands a second | 106, 116, 106 | 113, 121, 112 |
| pooled, strict | 98, 107, 86 | 91, 93, 117 |
| multiplexed | 786, 804, 701 | **296, 307, 372** |
| one of twelve, pooled at 50: read p99, ms | 2.2, 2.5, 6.3 | 3.9, 5.7, 1.8 |
| multiplexed at 50: read p99 | 8.5, 6.1, 6.3 | **24, 137, 85** |
| multiplexed at 75: read p99 | 11, 9.2, 13 | **50, 89, 23** |

The new figures are as before. 0.3.0 was quicker in these runs, so multiplexing clients get two fifths of its rate.

## With crowds waiting for slower nodes

The same method, with d20a719. The host took up to 1.2 s from a run.

| | 0.3.0 | new |
| --- | --- | --- |
| pooled, thousands a second | 123, 127, 116 | 124, 122, 112 |
| pooled, strict | 115, 113, 98 | 113, 100, 92 |
| multiplexed | 833, 794, 774 | **336, 320, 323** |
| one of twelve, pooled at 50: read p99, ms | 2.3, 2.1, 2.3 | 2.0, 1.9, **6.0** |
| multiplexed at 50: read p99 | 5.5, 5.1, 7.0 | **56, 26, 100** |
| multiplexed at 75: read p99 | 10, 8.3, 10 | **68, 81, 76** |

No further cost shows.

## 0.6.0 against 0.5.0

0.5.0 is d6aa59b1, and the new program is 2bcad5e2. What changed after it was not timed. Both are from `make build`, and ran by turns, 0.5.0 first, three times each, on one virtual machine with 32 AMD EPYC cores that ran nothing else.
**Peak throughput was not measured:** both rows are one node of twelve, offered 50,000 operations a second.

```sh
tools/headline.py --dir DIR --cores 0-31 twelve --rows p50,m50 --warm-up 18 --seconds 6
```

| pooled | 0.5.0 | new |
| --- | --- | --- |
| thousands served a second | 49.8, 50.1, 50.1 | 49.9, 52.4, 55.8 |
| read median, ms | 1.14, 0.615, 1.02 | 0.951, 46.1, 4.42 |
| write median | 9.21, 6.78, 7.36 | 8.57, 84.0, 21.2 |
| read p99 | **164, 9.60, 53.2** | **43.0, 2,949, 3,473** |
| write p99 | **188, 22.3, 70.7** | **54.3, 2,982, 3,473** |
| the node's cores | 1.91, 1.88, 1.88 | 1.89, 1.95, 1.95 |
| µs of CPU an operation | 38.3, 37.5, 37.5 | 38.0, 37.1, 34.9 |
| disk reads an operation | 0.46, 0.44, 0.45 | 0.45, 0.44, 0.42 |
| peak memory, MB | 234, 233, 234 | 238, 232, 233 |

| multiplexed | 0.5.0 | new |
| --- | --- | --- |
| thousands served a second | 50.0, 50.0, 50.0 | 50.0, 50.1, 49.9 |
| read median, ms | 3.84, 3.87, 3.42 | 3.58, 3.46, 3.52 |
| write median | 5.50, 5.50, 5.12 | 5.25, 5.12, 5.12 |
| read p99 | 7.42, 7.81, 6.72 | 7.87, 6.66, 8.70 |
| write p99 | 8.45, 8.83, 7.68 | 9.60, 7.49, 10.8 |
| the node's cores | 1.42, 1.43, 1.38 | 1.42, 1.38, 1.38 |
| µs of CPU an operation | 28.4, 28.7, 27.7 | 28.4, 27.6, 27.6 |
| disk reads an operation | 0.42, 0.42, 0.41 | 0.41, 0.41, 0.41 |
| peak memory, MB | 234, 233, 234 | 238, 232, 233 |

No answer was wrong, and no operation failed. The median processor time of an operation went from 37.5 to 37.1 µs pooled, and from 28.4 to 27.6 multiplexed. The ranges overlap in both rows, so three runs establish neither a cost nor a gain.
The whole command, with its loading of the data, took 6% more processor time by medians, within 0.5.0's range: 925, 818 and 837 s against 888, 884 and 871.

The multiplexed row kept its limits in all six runs, and **the pooled row missed them in all six.** There both programs nearly fill the node's two cores, so that row can show little difference in processor time.
**Two of the new pooled runs had a p99 of about 3 s, where 0.5.0's worst was 188 ms.** Both served more than was offered, so they were working off a backlog from the warm-up. The host took 1.1 and 2.1 s from those runs, and 0.6 to 0.9 s from the others.
With the runs below, the pooled p99 was over 2.9 s in three of six new runs, and in none of six of 0.5.0, whose worst was 852 ms. That may be a cost of the fixes. The runs are too few to settle it, and we have not looked for a cause.

### Earlier runs

The same method, with 7ab64c6a as the new program.

| pooled | 0.5.0 | new |
| --- | --- | --- |
| thousands served a second | 49.8, 49.8, 51.5 | 56.1, 49.9, 50.0 |
| read median, ms | 1.34, 0.98, 1.55 | 35.3, 1.07, 1.57 |
| write median | 8.45, 7.74, 9.47 | 393, 8.00, 10.1 |
| read p99 | **287, 117, 795** | **3,539, 50.2, 114** |
| write p99 | **344, 135, 852** | **3,572, 77.8, 127** |
| the node's cores | 1.90, 1.89, 1.94 | 1.95, 1.89, 1.88 |
| µs of CPU an operation | 38.2, 37.9, 37.7 | 34.7, 37.8, 37.6 |
| disk reads an operation | 0.45, 0.42, 0.42 | 0.42, 0.46, 0.44 |
| peak memory, MB | 235, 234, 234 | 234, 233, 235 |

| multiplexed | 0.5.0 | new |
| --- | --- | --- |
| thousands served a second | 49.9, 50.2, 50.0 | 49.8, 50.0, 50.1 |
| read median, ms | 3.62, 3.94, 3.52 | 3.62, 4.16, 3.65 |
| write median | 5.25, 5.57, 5.18 | 5.31, 5.76, 5.25 |
| read p99 | 7.10, 8.96, 6.72 | 7.10, 8.00, 7.42 |
| write p99 | 8.00, 10.2, 7.42 | 8.13, 9.09, 8.70 |
| the node's cores | 1.34, 1.42, 1.39 | 1.42, 1.48, 1.39 |
| µs of CPU an operation | 26.9, 28.4, 27.9 | 28.5, 29.6, 27.8 |
| disk reads an operation | 0.41, 0.41, 0.40 | 0.39, 0.41, 0.40 |
| peak memory, MB | 235, 234, 234 | 234, 233, 235 |

No answer was wrong, and no operation failed. The median processor time of an operation went from 37.9 to 37.6 µs pooled, and from 27.9 to 28.5 multiplexed. The ranges overlap in both rows, so three runs do not establish a cost.
The whole command, with its loading of the data, took 2% more processor time, and there the ranges do not overlap: 842, 812 and 832 s against 850, 855 and 850.

The multiplexed row kept its limits in all six runs, and **the pooled row missed them in all six.** There both programs nearly fill the node's two cores, so that row can show little difference in processor time.
The first new run was by far the worst. It served more than was offered, so it was working off a backlog from the warm-up. The host took 6.1 s from that run, and 1.3 to 1.7 s from the others; we do not know whether that was the cause.
[On another day](redesign-timings.md), 0.5.0's pooled read p99 was 3.1, 3.6 and 2.1 ms.

An earlier run of the same command, with c2c07291, gave both programs the same median processor time (37.5 µs an operation pooled, 28.5 multiplexed), and the pooled row missed its latency limits in all six runs.
