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
