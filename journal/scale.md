# From 12 nodes to 1,000

## The problem

On 250 two-core machines at 50,000 writes a second, 0.2.0 had a write p50 of 9 ms, and a p99 of 50 ms on the median node and
126 on the worst. Nodes at the top of the tree were no better, so depth was not the cause. The simulator had predicted 8 ms,
because nothing in it cost anything.

## Giving the simulator costs

`sim/processor.h` charges a machine 35 µs for each packet and 3 ns for each byte on one thread, and 5 µs a turn, 10 µs a send
and 4 µs a write on the loop. Speeds differ by up to two times, and a quota freezes a machine for the rest of its 100 ms. The
costs are guesses, and the quota was chosen to match, so the agreement below is a fit and no prediction.

| 0.2.0's log and tree | machines | simulator, seeds 1 and 2 |
| --- | --- | --- |
| 12 nodes, 50,000 writes a second: the leader's MB/s and packets | 56, 20,000 | 56 and 55; 14,700 and 18,600 |
| 12 nodes, 25,000: write p99 | 24 to 35 ms | 23.5 and 7.2 ms at a quota of 0.9 cores, as the leader's machine is slow or quick |
| 12 nodes, 5,000: write p99 | 15 to 19 ms | 6.7 and 6.6 ms: **not reproduced**, though the leader has 15,700 packets a second |
| 250 nodes: p50, and the median node's p99 | 9, 50 ms | 8.6, 29 and 9.0, 73 ms, with no quota |

## The cause, as the simulator has it

The leader handles 27,000 packets a second: 16 nodes at the top each relay once a millisecond, and 1,000 entries a second go to
six receivers. Its packet thread is then nearly full, and any burst queues. Each queue makes the stream late for every node at
once, so the 64 nodes of depth 2 all go round it to the followers, whose time the commits need.

| 250 nodes, no quota: the median node's p99, ms | seed 1 | seed 2 |
| --- | --- | --- |
| 0.2.0's rules, on a later build, so that the seeds draw other machines | 370 | 1,610 |
| no detours | 10.6 | 910 |
| relays every 2 ms | 28 | 41 |
| and deep nodes go round only a silent stream | 12.6 | 48 |

| the same with a quota of one core, and a leader that feeds no node | seed 1 | seed 2 |
| --- | --- | --- |
| entries and relays every 1 ms: the median and the worst node | 12.2, 116 | 10.4, 11.7 |
| **every 2 ms** | 12.0, 13.3 | 12.0, 13.6 |
| every 2 ms, with 0.2.0's eager detours | 12.0, 13.5 | 12.0, 13.5 |

So packets were the cause, and detours only made it worse near saturation. Spacing costs 1.2 ms at the median.

Our first suspect was the audit's checkpoint, which all nodes make at once. The toy node has none, and the tail appeared
anyway, but that does not clear it. **None of this was confirmed on machines: none could be had.** `tools/scale.py` now
prints bare sleeps, round trips and fsyncs beside each run, and each time slice's slowest write, in which an audit would show.

## The detours again

One seed in three still tipped over at 250 nodes, with a follower at its quota and a p99 of 90 ms, and 1,000 nodes had 550 ms. We blamed the proposals that the top
nodes merge. That was wrong: a twelfth of 50,000 writes cannot be the 18,000 packets that each had. The rest were detours. A late stream sent every deep node to a follower or to its
ancestor at the top, which made the stream later, and each node had 16 MB of credit to keep that up.

| the median node's p99, ms; 1 s of each | 250 nodes, seed 3 | 250, every path stalls | 1,000 |
| --- | --- | --- | --- |
| as it was | 35 | 35 | 550¹ |
| no detours | 12.0 | 12.1, but 175 over all writes | 12.2 |
| deep nodes ask two random leaves | 12.0 | 16.4, 14.5 | |
| **and the top only while their stream is silent**, with [copies that end by evidence](detour.md#when-copies-end) | 11.9 | 12.4, 12.1 | 12.7, 13.0 |

¹ An earlier build, over 2 s.

Three nodes in four are leaves, and use under half of their quota. Leaves alone failed a test in which a whole level is cut off from the one above, since they all lie below the cut.

The worst of 1,000 nodes still had 25 and 57 ms. A test of the replicas' bytes, run on other seeds, showed two leaks. Ordinary gaps in a late stream passed for silence; three times the wait
gave 23 and 26 ms. And the read that keeps a line open fetched all that the node was behind; asking for nothing gave 18 and 18.

**What is left.** The top nodes run at up to 0.9 of their quota. When every path stalls, the runs differ widely: the last two had a worst node of 25 and 344 ms, and in the second over one node in a hundred waited out a stall.
Merging proposals on leaves would free the top, and was not tried. All of this is simulated: every request for machines was refused.

# Earlier measurements

## On 300 machines, with 0.1.0

One run on virtual machines that shared their hosts: replicas with 2 cores, and nodes with **one core**, which also ran
that node's load generator and its network tunnel. A round trip took 2 to 4 ms. Each node had a 256 MB cgroup. The load
was 50,000 `SET`s a second over a million keys, from all nodes equally, for 16 s. In 0.1.0 a write climbed the whole
tree, and no node could go round a stalled stream.

```sh
tools/scale.py --dir DIR --hosts LIST --index I --start UNIX_TIME --sizes 12,300 --retain 64mb --out result.json
tools/scale.py --summary */result.json
```

| | 12 nodes | 300 nodes | goal |
| --- | --- | --- | --- |
| the leader's cores | 0.25 | 0.28 | within 2 times: **met** |
| the leader sends | 21 MB/s | 26 MB/s | within 2 times: **met** |
| hot reads a second, in all | 727,000 | 13,945,000 | 90% of linear: **missed**, 77% |
| write p50, on the median node | 7 ms | 47 ms | |
| write p99, on the median and the worst node | 29 and 81 ms | 289 ms and 11 s | 20 ms: **missed** |
| seen on another node, p99 | 30 ms | 1.3 s | 100 ms: **missed** at 300 |
| writes that failed, nodes that lost a lease | 0, 0 | 5,843 of 800,000, 6 | |
| depth of the tree | 1 | 5 | |
| `lockstep status` | 47 ms | 21 ms | |

| event, at 300 nodes | result |
| --- | --- |
| 288 empty nodes join at once (about 60 MB of data) | all serve within 5.4 s, with no election. In another run one node alone took 0.8 s, and 100 at once 4.2 s |
| the leader and 30 nodes are killed under load | no write fails. Writes are over 100 ms for 0.6 s on the median node, and for over 2 s on a tenth of them |
| the 30 come back | each serves within 1.8 s, and **all 300 digests are equal** |

With 12 nodes in three zones 30 ms apart, reads stayed local (medians of 0.13 to 0.85 ms). A write took one trip between zones:
a median of 35 to 40 ms and a p99 of 52 to 60, except on one node, which took 65 and 81. That is one run.

## 200 processes on one machine

`tools/scale.py` with `127.0.0.1` named 204 times in `--hosts`, and `--sizes 12,13,113,200 --memory-mb 64 --no-cgroup
--rate 2000`. The data was on a RAM disk. All the members and their generators shared 12 cores, which were full at 200
nodes. One run.

| nodes | 12 | 113 | 200 |
| --- | --- | --- | --- |
| write p50, on the median node | 0.4 ms | 1.4 ms | 3.5 ms |
| write p99, on the median and the worst node | 0.8 and 0.9 ms | 6.3 and 85 ms | 25 and 145 ms |
| seen on another node, p99 | 0.9 ms | 2.1 ms | 6.3 ms |
| the leader's cores, and MB/s sent | 0.34, 2.2 | 0.23, 2.0 | 0.12, 1.7 |
| depth of the tree | 1 | 3 | 3 |
| `lockstep status` | 4 ms | 8 ms | 14 ms |

One empty node joined in 0.20 s and 100 at once within 0.85 s, with under 10 MB of data. When the leader and 20 nodes
were killed, no write failed or was lost, writes were over 100 ms for at most 0.2 s, and all 200 digests were equal after.

Two runs at `--rate 5000`, on cores crowded with other work, overloaded it. At 200 nodes the median node's p99 was 3.5 and
4.0 s, 6% and 29% of the writes failed, and most nodes lost a lease. 100 joined in 6.3 and 5.0 times one's time. Those runs
too lost no acknowledged write and ended with equal digests.

The [recorded fault check](../docs/reference/guarantees.md) found no violation with 90 nodes (`--nodes 90 --players 1000 --load 300 --seed 3`),
nor with 12 that hang from one stream (`--nodes 12 --node-flags '--memory 32mb --zone far'`).
