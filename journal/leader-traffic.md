# The leader's bytes and packets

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

## Compression

A run is compressed as a whole, since single writes are too short. It poses as a run from no node, so replicas of 0.2.0 carry it.
A run that would shrink more than eightfold is left plain, which bounds the memory that an entry can unpack to.

*Wrong guess: values compress 2 times, so the log will.* On `game` from one node at 2,500 writes a second, a follower received 4.27 MB
without it and 4.13 MB with it, most likely because runs were a write or two long. Twelve nodes make runs of about seven writes, which we
have not measured. So the leader is at twice the bytes written, not under. A shared dictionary is the thing to try next.
