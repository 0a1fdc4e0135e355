# Timing the redesign

Each step's own reasoning is in [trials](trials.md), [snapshots](snapshots.md), [cold reads](cold-reads-on-threads.md) and [the way of a write](way-of-a-write.md). These are the runs on a machine that did nothing else:
`make quick-build`, old and new by turns, three runs each. That machine's speed drifts by up to 30% between runs, so small differences mean nothing.

## Reads off the log, by itself

338748ec against 793bab3b, after 25 s of warming.

| row | before | after |
| --- | --- | --- |
| twelve nodes offered 300,000: served, in thousands | 117, 177, 195 | 300, 300, 300 |
| their read p99, ms | seconds, and most failed | 33, 27, 50 |
| disk reads for each operation | 1.6 to 3.0 | 0.32 |
| offered 600,000: served | 165, 131, 163 | 550, 486, 527, with a backlog of seconds and failures |
| multiplexed on 2 cores | 273, 212, 192 | 233, 203, 250 |
| pipelined `SET` on 8 | 385, 333, 365 | 342, 249, 372 |

The collapse is gone. At 600,000 the nodes were only three quarters busy, so processor time was not the limit. With a backlog of clients a turn of the loop took 6 ms, each level of a cold write took two or three turns, and apply fell behind on every node.

## Everything together

6dbe0651 against bea4fc6e, which also has three-hop writes, snapshots, and client threads with their own connections and disk reads. Warmed for 15 s. The host was busy during the second new run.

| row | before | after |
| --- | --- | --- |
| one of twelve, pooled at 35,000: µs an operation | 43, 41, 40 | **52, 47, 50** |
| its read p99, ms | 4.1, 3.8, 2.9 | 3.5, 2.5, **8.7** |
| its write median | 9.1, 8.1, 8.1 | 6.1, 6.0, 6.7 |
| its write p99 | 14, 14, 13 | **18, 15, 24** |
| pooled at 50,000: read p99 | 4,653, 541, 147 | 2,195, 639, 137 |
| multiplexed at 50,000: read median | 19, 19, 18 | 6, 14, 9 |
| its read p99 | 112, 104, 36 | **141, 156, 195** |
| pooled on 2 cores, thousands | 119, 102, 96 | 103, 75, 97 |
| contended trades | 84, 78, 70 | 79, 49, 68 |
| pooled on 8 cores | 208, 224, 210 | 201, 221, 278 |
| pooled on 16 cores | 251, 272, 209 | 449, 264, 461 |
| pipelined `SET` on 8 cores | 383, 376, 327 | 351, 343, 417 |

**Sixteen cores gain, and two pay a fifth more.** We guessed at wake-ups and smaller packets, and a profile cleared both. The cause is that any read on a client thread makes the loop copy each record that it changes, and a node applies
twelve nodes' writes for one node's reads. Apply alone went from 9.9 to 13.7 µs a write. Two rings also make smaller batches of disk reads. Multiplexed connections were still all on the loop here, with the second core idle.

## Against release 0.4.0

5ffb1b1 against fd79b32d, this time both by `make build`, with the newer program as the generator. Each loaded its own data once. Rows ran for 6 s after 18 s of warming, in the order `m50`, `s50`, `p50`, `m100`, and `s100` after a restart on 4 cores.
The runs waited 2.6, 1.4 and 0.5 s for the host's processors (0.4.0), and 25, 0.7 and 0.7 s (new). Most of the 25 fell in the first `s50`. Figures that are worse than 0.4.0's are in bold.

| one node of twelve | 0.4.0 | new |
| --- | --- | --- |
| `p50`: runs within the limits | none | all three |
| read p99, ms | 22, 28, 90 | 3.1, 3.6, 2.1 |
| write p99 | 35, 89, 106 | 12, 12, 9.7 |
| write median | 9.2, 8.3, 8.6 | 5.9, 5.5, 5.1 |
| µs an operation | 32.3, 30.8, 31.2 | **36.2, 34.6, 34.9** |
| failed | 481, 0, 772 | 0, 0, 0 |
| `s50`: runs within the limits | the third | the second and third |
| read p99 | 7.7, 46, 2.9 | **44**, 1.5, 1.5 |
| write p99 | 22, 58, 14 | **63**, 7.4, 7.2 |
| write median | 7.8, 8.2, 8.1 | 7.5, 4.7, 4.9 |
| µs an operation | 27.1, 28.7, 26.8 | **34.2, 30.3, 31.0** |
| failed | 387, 0, 0 | 0, 0, 0 |
| `m50`: runs within the limits | none | all three |
| read p99 | 46, 25, 25 | 14, 7.7, 6.4 |
| write p99 | 45, 24, 24 | 15, 8.8, 7.2 |
| write median | 12.5, 12.5, 12.8 | 6.7, 5.3, 4.9 |
| µs an operation | 20.4, 20.7, 20.3 | **27.1, 28.4, 26.4** |
| failed | 0, 860, 0 | **493**, 0, 0 |
| `m100`: served, in thousands | 55, 45, 96 | 100, 100, 100 |
| write p99 | 762, 7,406, 5,898 | 133, 36, 68 |
| write median | 68, 76, 4,260 | 21, 8.1, 8.7 |
| µs an operation | 23.9, 28.7, 13.2 | 18.9, 17.8, **17.3** |
| failed | 605,504, 604,903, 86,266 | 1,309, 596, 2,449 |
| `s100` on 4 cores: served, with the warm-up's backlog | 88, 68, 105 | 103, 113, 107 |
| read p99 | 7,537, 7,995, 6,029 | **7,668**, 5,636, **7,602** |
| write median | 7,143, 7,209, 418 | 3,965, 2,687, **2,490** |
| failed | 494,307, 589,045, 59,066 | 276,216, 133,359, **217,950** |

**The limits now hold at 50,000, for an eighth more processor time when pooled and a third more when multiplexed.** In `p50` the old loop was 95% busy, and the new one is 80 to 85%.

Two things are not explained. In `s100` the new node uses only 2.9 to 3.0 of its 4 cores and serves more than is offered, so it may only be working off the backlog of its cold start. A longer warm-up would tell.
And both programs sometimes fail a few hundred operations in a run that keeps up. The counts are of both nodes. In the new program's `m50` the measured node kept its limit on failures, so nearly all were on the node that stands for the other eleven.

### One node alone

A second series had 5ffb1b1, Valkey 9.1 and aa64fed0 by turns, in closed loops of 3 s. **The host was unfair to the new program:** its runs waited 18, 13 and 133 s, and the others 1.3, 5.7 and 0.8.
It took 4.5, 5.4 and 11.4% of the time in the new `pooled16` (0.5, 3.0 and 0% in the old), and 9.8% in the third new `pooled8`. Rates are in thousands, and the last column compares medians.

| row | 0.4.0 | new | Valkey | new over 0.4.0 |
| --- | --- | --- | --- | --- |
| `pooled2` | 118, 113, 103 | **107, 94, 101** | 60, 43, 52 | **0.90** |
| its read p99, ms | 1.7, 1.8, 2.0 | **2.9, 3.7, 2.8** | 4.0, 5.9, 4.9 | |
| `pooled8` | 369, 310, 382 | **359**, 377, **261** | 193, 279, 201 | **0.97** |
| `pooled16` | 488, 331, 378 | 617, 609, 535 | 216, 246, 248 | 1.6 |
| `mux2` | 319, 334, 253 | 718, 704, 533 | 316, 210, 254 | 2.2 |
| `mux8` | 265, 245, 299 | 1,560, 1,766, 1,702 | 256, 334, 328 | 6.4 |
| `mux16` | 290, 247, 271 | 1,511, 1,591, 1,428 | 275, 278, 324 | 5.6 |
| `sets8` | 345, 220, 385 | 532, 464, 389 | 687, 714, 488 | 1.3 |
| `cold8` | 61, 63, 69 | 105, 111, 109 | not run | 1.7 |
| `heavy` | 66, 72, 57 | 80, **70**, 58 | 47, 53, 55 | 1.1 |
| `saves` | 8.7, 7.4, 7.9 | 10.8, 8.5, 8.0 | 21, 29, 29 | 1.1 |
| peak memory after `mux2`, MB | 438, 439, 436 | **444, 450, 447** | 424, 424, 425 | |
| after `mux16` | 450, 446, 452 | **523, 525, 519** | 454, 455, 456 | |

The changes in `pooled8`, `heavy` and `saves` are within the spread of the runs.

**Our warming had flattered the gain on many cores.** Two seconds of random reads left a tenth of the operations going to the disk after a restart, and 0.4.0 then made [263 and 254](busy-cores.md#many-cores) in `pooled8` and `pooled16`.
Now every key is read first, and it makes about 370 in both. The two series ran on different machines, so drift may be part of that.

### Twelve nodes

Only the new program ran, after 16 s of warming. Offered 600,000, it served 601, 613 and 636 thousand with no failure, but was still working off a backlog: the read p99 was 0.7, 3.3 and 4.0 s.
At 300,000 the read p99 was **76, 57 and 110 ms, where it was 33, 27 and 50** [with trials alone](#reads-off-the-log-by-itself). That earlier series warmed for 25 s on another machine, so we do not know whether this is a regression.
