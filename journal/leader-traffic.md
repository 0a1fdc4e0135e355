# The leader's bytes and packets

The waits described here have since been [shortened](way-of-a-write.md).

## The problem

At 50,000 writes a second from 12 nodes, the leader sent six times the bytes written and handled 20,000 packets a second. Under a CPU
quota that stalled it, and so every write. The aim was under twice the bytes and a quarter of the packets, with a p99 within 10 ms.

## Options

`relay_bench --costs --nodes 12 --rate 50000 --bytes 180`, a simulation with hops of 0.5 to 1 ms, uncompressed. Seed 1.

| | p50, p99 (ms) | MB/s sent | packets/s | cores |
| --- | --- | --- | --- | --- |
| before: the leader feeds 4 nodes; an entry each commit or each 1 ms | 5.7, 7.7 | 55 | 19,000 | 0.82 |
| it feeds none | 5.6, 7.2 | 19 | 15,400 | 0.66 |
| none, and entries up to 1.5 ms apart | 5.8, 7.6 | 19 | 12,900 | 0.56 |
| none, and entries up to 3 ms apart | 7.0, 9.8 | 18 | 9,500 | 0.43 |
| none, and nodes send twice a round trip, not three times | 6.0, 7.9 | 19 | 12,800 | 0.57 |
| none, and proposals go through the followers | 7.2, 9.1 | 19 | 9,400 | 0.49 |
| **none; entries and each node's messages 150 µs a member apart, up to 2 ms** | 6.7, 8.8 | 19 | 10,600 | 0.63 |

Packets are bought with latency, about 1 ms of p99 for each 3,000. No option reached a quarter of them, and the nearest already
touch 10 ms, so that aim is missed. The bytes only move: each follower now sends six times what is written, but in few packets.

Spacing grows with the members because an entry costs each of them a packet, and because a small cluster is the one whose closed loops
would suffer. A lone writer never waits.

## Real processes

`tools/limp.py` over loopback, on five cores of a machine whose disk was busy; builds in turn. It has not run on separate machines,
nor under a real quota.

| | before | after |
| --- | --- | --- |
| 50,000 writes/s of 200 bytes: the leader's MB/s | 58, 60, 56 | 20, 21, 20 |
| its packets, in thousands a second | 28, 23, 17 | 14, 14, 14 |
| its cores | 0.60, 0.53, 0.44 | 0.38, 0.42, 0.44 |
| entries a second | 890, 870, 900 | 500, 500, 490 |
| p50, in ms | 3.0, 3.6, 7.8 | 4.3, 5.1, 5.0 |
| p99 | 20, 21, 22 | 26, 24, 29 |
| one write at a time: p50¹ | 0.65, 0.82 | 0.66, 0.78 |
| 3 nodes with 16 in flight each, in thousands a second | 25, 26 | 22, 33 |
| 12 nodes with 10 in flight each | 42, 59 | 43, 34 |

¹ Before nodes' messages were spaced, which a lone write does not meet.

Two more pairs fell into stalls of the disk, with p99s of 25 and 145 ms before and 655 and 249 after. Where the leader has cores to spare,
then, this is a loss of about 1 ms at the median, and more at p99 and for closed loops on many nodes.

## Spacing, again

That loss was larger than it had looked through the disk's noise. With the log on a RAM disk, 12 clients had a p50 of 3.1 ms against 0.2.0's 1.4, and with ten
writes in flight each they made 64,000 a second against 140,000. A write waited twice, for up to 1.8 ms at its node and 2 ms at the leader.

| simulator as above; a node's and the entries' spacing, ms | p50, p99 | the leader's packets/s | a follower's |
| --- | --- | --- | --- |
| 1.8, 2 | 6.6, 8.6 | 10,700 | 5,200 |
| 1, 2 | 6.1, 8.0 | 15,700 | 5,200 |
| 2.5, 1 | 5.9, 7.8 | 12,300 | 9,800 |
| 1.8, 1 | 5.5, 7.1 | 14,200 | 9,800 |
| 1, 1 | 5.1, 6.3 | 19,300 | 9,900 |
| 0.5, 0.5 | 704, 970 | over its quota | |
| by the round trip alone | 6.2, 8.1 | 11,300 | 5,100 |

On a slow network the round trip already spaces them, so the floor by members only cost time on a quick one. Entries every 1 ms would gain another millisecond
there, but real machines stalled at about 15,000 packets, and none could be had to find the edge. We kept the round trip's rule.

| loopback, RAM disk, 50,000 writes/s | p50, p99 (ms) | p99 under a real quota of 0.45 cores | ten in flight each, thousands/s |
| --- | --- | --- | --- |
| 0.2.0 | 1.4, 3.0 to 4.3 | 42, 46 | 140 |
| a floor of 150 µs a member | 3.1, 4.7 to 5.1 | 4.0 | 64 |
| 50 µs (d890e92) | 1.3 to 1.6, 3.1 to 4.0 | 16, 34 | 157 |
| 50 µs at the nodes, 150 at the leader | | 16 | |
| **50 µs, and 150 once the leader has stalled** | 1.0 to 1.2, 1.6 to 2.4, in a quieter minute | 3.7, 3.9, 7.8 | 168 |

Neither floor suits both, so the leader chooses by its own late timers (`feed/pulse.h`). The fourth row shows that the nodes must slow down too. They follow the gaps between
entries, which needs no new message. The price: a leader on a noisy machine is as slow as the second row for five minutes, and one that overshoots its quota
by under a tenth does not notice. On a quick network its packets are now only a third fewer than 0.2.0's.

Not built: timing each node's send to arrive just before an entry is cut, which would remove one wait. Jitter on real machines is about half of the spacing, so little
would be left of the gain. *Wrong guess: the leader wastes time on each proposal.* Its profile is sends, receives and wakes in the kernel, with no function of ours near the top.

## Compression

A run is compressed as a whole, since single writes are too short. It poses as a run from no node, so replicas of 0.2.0 carry it.
It is done only with [time that the loop can spare](long-strings.md#the-way-of-a-large-write).
A run that would shrink more than eightfold is left plain, which bounds the memory that an entry can unpack to.

*Wrong guess: values compress 2 times, so the log will.* On `game` from one node at 2,500 writes a second, a follower received 4.27 MB
without it and 4.13 MB with it, most likely because runs were a write or two long. Twelve nodes make runs of about seven writes, which we
have not measured. So the leader is at twice the bytes written, not under. A shared dictionary is the thing to try next.
