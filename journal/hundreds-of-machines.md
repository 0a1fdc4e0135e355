# Hundreds of machines

## The questions, written before any machine was borrowed

Every node applies all 50,000 writes a second, which takes about a core. So 32 cores hold some 25 such nodes at most, and their hops take no time. That leaves what only machines can answer.

1. **Seven machines, first.** Writes of [three hops](way-of-a-write.md) have only been simulated. What is their median between real machines, and what does applying 50,000 a second cost a node of two cores there?
   If such a node cannot keep up, 250 of them would show nothing more.
2. **253 machines.** With `game` at 50,000 writes a second from 250 nodes, each with three times more data than memory, is the write p99 within 20 ms on the nodes that keep their processor? Is a write visible everywhere in 100 ms?
   And when the leader and a tenth of the nodes are killed, five are slowed, a zone is cut off and 25 empty nodes join: is anything lost, are the others back within their limits in 2 s, and are all digests equal?

## Seven machines

Three replicas of 4 cores, and four nodes on 2 of their machine's 3 cores, with 200,000 players (685 MB) in 256 MB. A bare round trip took 1.8 ms, a sync 0.4 and a disk read 0.2 to 0.3.
The build is b3cd5f9b, without a profile. One run a row, of 5 to 15 s; the ranges are over the nodes.

| load | write p50, ms | write p99 | a node's cores |
| --- | --- | --- | --- |
| 330 writes a second | 3.7 to 4.2 | 6 to 11 | 0.25, merges included |
| 50,000, and 9,000 reads | 5.8 to 9.0 | 16 to 25 | 1.0 |
| the same, all hot; one node that lost 9% of its time is left out (13.7 and 49) | 5.0 to 6.7 | 10 to 14 | 0.83 |
| 50,000, and 150,000 reads; two runs | 8 to 3,500 | 33 to 4,300 | 1.2 to 1.5 |

So a node keeps up, and three hops hold on real machines. The last row has a backlog with cores to spare, which one machine never showed. Apply waited for the disk 150 to 600 times a second. And the network is a tunnel that
takes a third of a core on a node's machine and a whole one on the leader's, so three cores are too few for a node and a generator that spins.

Our first try hung for five minutes: a step ends sooner on the replicas' machines, which went on to `stop`. That step needs a call of its own.

## 253 machines

Three replicas of 8 cores, and 250 nodes on 2 of their machine's 3, in three zones, with the same data. The build is dea49833, without a profile. We held them for about 12 minutes, or 150 core-hours. All 250 served 5 s after they were started.

**The hosts were busy.** They took 12% of the median node's time, and over 30% from a tenth of them; 13% of the leader's, and 33% and 8% of the followers'. A bare round trip to a replica had a p99 of 11 to 25 ms from the one node that we read.
Afterwards, in a quieter minute (6% taken), a lone Valkey with the same 2,400 operations a second kept the limits on 164 of the 250.

| 40 s of 600,000 operations a second, 32 connections a node | nodes | the median node's write p50, ms | its p99 |
| --- | --- | --- | --- |
| all | 250 | 17.9 | 47 |
| under 1% of the time taken | 15 | 15.7 | 38 |
| under 4%, at depth 1, 2 and 3 | 4, 15, 19 | 13.7, 16.0, 16.3 | 33, 40, 42 |

**No node met 20 ms.** The best had 28. A write was visible elsewhere in 4.7 ms at the median and 118 at p99. Every answer was right. One operation in a hundred was never sent, nearly all at five nodes whose clients queued for 2 to 10 s.
0.2.0 had 9 and 50 ms on 250 machines, but nobody recorded what its hosts took, so the two cannot be compared.

Since a write makes one and a half round trips between replicas that lose time, and one such trip alone has a p99 near the limit, these machines could not have shown 20 ms. The simulator had predicted 12, with a fifth of the nodes losing time.
Depth costs about 9 ms at p99. The rest is already there at the top.

Then one run of 140 s with faults, and 128 connections a node. The figure is the median healthy node's write p99 in each second. It was 40 to 90 ms between the first faults, and about 30 in the last minute.

| second | fault | what the others saw |
| --- | --- | --- |
| 0 | the leader and 25 nodes are killed | 90 to 213 ms for 9 s. No pause in the whole run passed 33 ms. |
| 25 | five nodes are stopped 70% of the time, for 12 s | no change |
| 63 | a zone is cut off for 15 s, with the leader in it | 590 and 850 ms for 2 s |
| 80 | the 25 join with empty disks | no change. They served after 17 to 69 s, half of them by 22. |

**Nothing was lost or wrong** in 81 million operations and 4.3 million reads afterwards, and all 250 digests agreed. But 3% of the operations failed, most at the nodes that were cut off or joining, and at about ten whose hosts took much of their time.

### What it showed to mend

- 22 nodes sat at the top of the tree, where 12 belong, and each sends to the leader.
- During the 36 s of loading, nodes fell so far behind that they copied a peer, 142 times. The loaders were not slowed to the pace of most nodes.
- A node on a starved host can lag by less than the 2 s at which it would stop serving. Its clients' pools then fill, and they wait for many seconds with no error to move them.

### What the members' logs showed later

**The bulk load.** 148 of the 250 nodes stopped serving as too slow within one second, and eight seconds later 135 began to copy a peer. Nodes that were out of service held nobody's writes back, [however many they were](slow-nodes.md#a-majority-that-is-out-of-service).
Why so many dropped out at once is not proven. Each node may have 256 KB and 1,024 writes in flight, so 250 can commit 64 MB before any hears that another lags. Smaller windows were not tried.

**The nine slow seconds.** The election went to the replica whose host took the most time, 38% over that run, and every commit needed the only other one, which lost 22%. Their syncs had a p99 of 10 to 12 ms.
The new leader noticed its own stalls after 3.4 s, but a leader yields only to a follower that stalls a quarter as often, which came 55 s later. That explains a higher p99, but not why it fell after 9 s:
the dead nodes were dropped at 5 s, and the third replica voted again at 17. It has not been reproduced.

We did not try 1,000 machines, since 250 did not hold.
