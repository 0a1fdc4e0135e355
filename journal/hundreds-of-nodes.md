# Hundreds of nodes

## The problem

The goal is 50,000 writes a second from 250 machines, with a write p99 within 20 ms, though hosts take up to a third of some machines' time. [Earlier work](scale.md) had only a toy node in the simulator.
`tools/crowd.py` now runs up to 1,000 real processes on one machine, and `relay_bench --stolen` simulates such hosts. **On machines the goal was missed**; see the end.

## Counts

The most that any one process of its kind has. Packets are in and out together, each second.

| nodes | 12 | 100 | 250 | 1,000 |
| --- | --- | --- | --- | --- |
| *simulated, at 50,000 writes a second* | | | | |
| the leader's packets | 19,600 | 16,400 | 15,600 | 15,700 |
| the leader sends, MB/s | 9.4 | 9.5 | 9.7 | 10.6 |
| a follower's packets | 9,900 | 5,600 | 5,900 | 7,000 |
| a top node's | 2,100 | 9,100 | 7,800 | 8,400 |
| a relay's at depth 2 | | 2,500 | 2,900 | 2,900 |
| depth, of 99% of the nodes | 1 | 3 | 3 | 4 |
| write p50; the median node's p99; the worst's, ms | 5.5; 6.6; 6.8 | 9.6; 11.7; 13 | 10.0; 11.8; 14 | 11.2; 15.4; 31 |
| *real processes, at 200 writes a second* | | | | |
| the leader's links | 30 | 30 | | 117¹ |
| a follower's | 25 | 116 | | 501 |
| a top node's | 8 | 23 | | 111 |
| a node's memory, MB | 14 | 15 | | 18 |
| `status`, ms | 14 | 12 | | 50 |

¹ These nodes were starved of processor time, and many were looking for a place. It is 30 at 200 nodes. The real runs of 12 and 100 are from before the changes below.

Packets and bytes are flat. Links are not, and cannot be while a write reaches the leader in two hops. Each costs about two packets a second when idle.

## What grew with the cluster

| what | before | now |
| --- | --- | --- |
| the capacity, at each join and each word of memory | rebuilt from all members, so a start of all was quadratic on every node | updated for that member |
| audits over a slow log | every node that stepped in cost all a checkpoint: 51 in 40 s in a test of three nodes | at most 21 there, one for each interval |
| shared duties after an outage | all proposed within 50 ms | spread over up to 5 s |
| word of a node that lags | 25 a second from each | 3 from each, in a crowd |
| answers to `WAIT` | one from each node for each entry that asks | about 10,000 a second from all |
| the members for a cluster port's `EXEC` | copied and sorted at each new position | when they change |
| reports to the leader | 10 a second from each node that writes | about 1,000 a second from all, and 2,000 from 1,000 nodes |
| a follower's work for each entry | went through all its links | through the six that it feeds |

A start of 1,000 at once on four cores had not ended after 200 s. Its nodes had lost 9,575 leases, and warned 8,429 times of slow checkpoints. Afterwards it took 27 s, a restart of all took 18 s, and all 1,025 digests
were equal after a failover and 25 newcomers. That run had a share of twenty busy cores, about five, so the two do not compare exactly, and we did not time the changes one by one.

Still linear: an audit's findings, one from each node in 10 s; the requests of nodes that return, five a second from each; the leader's review of its members, ten times a second; and writes in flight, of which each node may have 1,024.
Watches that are left behind cost by the watch, not by the node, and liveness probes were already spaced.

## Who should relay

A relay used to judge itself, and sent its children away if 8% of its samples were over 8 ms late. But 1% sets its subtree's p99. It also kept its place at the top, so the others carried more.

| yardstick | verdict |
| --- | --- |
| A lower fixed limit | On a noisy day all pass it, and the worst can no longer be told from the rest. Not built. |
| Its children | Relays work harder than leaves, so each in turn would seem to limp. Not built. |
| **Its siblings, compared by the parent** | They have like work. A node limps at three times their share of stalls plus 1%. |

It names its parent to its children. The first to arrive takes its place, and it becomes a leaf. The leader judges its followers alike, and a sound follower then feeds twelve nodes.

What failed on the way:

- A verdict that flapped at the limit sent the children away, and left the place taken. It now ends only at half the limit.
- When all begin to stall at once, one is the first. A verdict now takes 500 ms.
- Nodes then blamed their own stalls on the hop, as no limping parent refused them any more. One that stalls itself now waits a second first.
- A node sampled only while entries came, so its parent's stalls hid its own.
- A follower that limps has room, so nodes without a place went there. The machines showed that: 22 nodes at the top, where 12 or 16 belong. Its offer now says that it limps. That was mended after the run.

## Shorter waits

A node of 250 has 200 writes a second. Waiting 2 ms for company saved it 7% of its packets, by our reckoning, and added 2 ms to its p99. Its spacing now holds only on average. Relays send every 1 ms, not 2, unless the leader stalls:
that costs the leader 5,400 packets a second. And no quarter of the places is left spare, so 2 of 250 nodes are at depth 4, not 42.

| 250 simulated nodes, 2 ms apart; a node's p99 in ms | before: median, 99th in 100 | with the waits and a first verdict | at the end |
| --- | --- | --- | --- |
| quiet | 14.0, 15.8 | 12.0, 14.6 | 11.8, 13.4 |
| a fifth lose up to a third of their time; the others' figures | 14.1, 20.8 | 11.7, 14.4 | 11.8, **35.3** |

Each is one run of 3 s, so a single stall of 30 ms is a node's p99. In the last, a relay seems to have been replaced during the measurement. So the gain at the median holds, and that in the tail is not shown here.
`RelaysThatLoseALittleTimeGiveTheirPlacesToSteadyNodes` shows it once the tree has settled: under 8 ms, against 21 to 26 with a limit of 8%.

Gathering proposals on leaves would take a top node from about 0.9 of a simulated core to 0.6, and a leaf from 0.4 to 0.7. We did not build it.

## Was 0.4.0 slower than 0.2.0?

Yes, on full cores, and **this release is slower still**. 200 processes had a p99 of 496 ms against 166, on different days. Our machine was too busy for 200, so 40 took 5,000 writes a second on four shared cores, three times each by turns.

| | write p99, ms | a leaf's processor time, ms a second | entries a second |
| --- | --- | --- | --- |
| 0.2.0 | 156, 348, 244 | 22, 32, 30 | 860 to 1,170 |
| 0.4.0 | 248, 614, 524 | 28, 31, 36 | 490 to 580 |
| this release, in a development build | 1,196, 999, 836 | 30, 35, 38 | 360 to 430 |

It is not the cost of an entry: of 200 nodes at 50 writes a second, a leaf takes 13, 14 and 14 ms for 225 entries. The later releases have half the entries and still use more time in all, so their writes cost more to apply.
The development build has fewer optimisations than a release, which accounts for some of its share. With 200 processes, each microsecond a write is a whole core. We did not show that this explains all of the tail, nor whether the moves of relays add to it. The nodes ran at the lowest priority, so these times are mostly waits for a core.

## On 250 machines

At 600,000 operations a second every answer was right. The median node had a write p50 of 17.9 ms and a p99 of 47; with under 1% stolen, 15.7 and 38. Visibility had a p99 of 118 ms.
Hosts took 12% of the median node's time, 13% of the leader's, and 33% and 8% of the followers'. A bare round trip had a p99 of 11 to 25 ms, and a write takes three. No choice of relays mends that.
The simulator's costs were not corrected by this run.

With faults nothing was lost and all digests were equal. These are open:

- After the leader and 25 nodes died, the median node's p99 stayed at 115 to 213 ms for 9 s. In the simulator the slowest write takes 173 ms.
- 25 empty nodes served after 17 to 69 s.
- A bulk load from all nodes outran most of them, and 142 copied a peer. Writes in flight are 16 times those of a small cluster, which may be more than a lease's worth. The rarer word of lagging nodes was in that build, and is not ruled out.
- By reading: with under 512 MB of data, one node that is slow to return slows every node's writes, however many there are.
