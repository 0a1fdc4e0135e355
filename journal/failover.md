# Failover, and the cost of a write

All figures here are from `log_bench` with three replicas on one shared 32-core machine, whose load average was between
40 and 100 and whose one disk was busy. Ordinary writes there had spikes of 10 to 100 ms, which hide small differences.
[Those of 0.3.0](#the-log-alone-in-030) are below.

## Noticing

A timeout short enough for a quick failover is short enough for a busy machine to miss. So there are two signals. A
closed connection from the leader starts an election at once; pre-vote makes a false alarm harmless, since the other
follower still hears the leader. Silence first got 450 to 550 ms; [limping.md](limping.md) says how it came down to 110.

Closing wakes both followers in the same instant, which is Raft's split vote. Random delays would cost what the signal
gained. Instead each learns the other's log in the pre-vote, and the worse placed, or the later by address, defers for
200 ms. Thirty seconds at full load, with all three replicas and four busy loops on two cores, caused no election.

A 17 MB entry takes 200 ms on a slow link, and twice that for two followers. So bulk goes in pieces, heartbeats pass
between them, and a heartbeat names no previous entry, so that its order does not matter.

## Stopping cleanly was slower than being killed

The slowest write in the second of each of five faults, at 50,000 writes a second from 12 clients:

| | ms |
| --- | --- |
| killed | 39, 48, 64, 55, 55 |
| stopped, as first built | 72, 89, 46, 97, 35 |
| stopped, after the two changes below | 12, 13, 27, 9, 5 |
| killed, in the run after that | 33, 17, 29, 20, 22 |

The machine was quieter for the last two rows, so compare them with each other. The old leader had kept its nodes until
it exited, so they began to look for a parent only after the election; it now drops them first. And a candidate had
synced its own vote before asking for others, though asking binds it to nothing.

## Hops

On 15 machines 2 to 3 ms apart, an idle write took 7.3 ms on nodes fed by the leader and 9.3 ms on the 8 of 12 fed by a
follower. With a fixed number of connections, latency is throughput. One connection to one parent was simple, but it
made six hops: to the follower, the leader, the followers, the leader, the follower and the node.

| change | hops |
| --- | --- |
| The leader says how far it has synced. With three replicas, what a follower has synced too is then committed (5ef2753) | 4 |
| Up to 16 nodes send proposals and strict barriers straight to the leader (81d3fc4) | 3 |

The first has a trap: a follower's node can now acknowledge a write that the leader does not know to be committed, and a
barrier must still cover it. Answering with the leader's synced position would be right, but stalled disks on the
followers would then end every lease. So a barrier waits, for each follower, until it has answered or the commit position
has passed all that it was told. The second showed at once, in the simulator, that answers now come by two ways, and that
raising each one's time to the greatest seen so far paired a new time with an old position.

The machines' congestion control mattered more than either; see [relay-tree.md](relay-tree.md#on-300-machines).
Counting hops is from the simulator (`AWriteTakesThreeOrFourHops`).

## Batching

[leader-traffic.md](leader-traffic.md) has the present rule. At first, nothing waited when nothing was in flight. Otherwise the leader cut the next entry when the last commits or after 1 ms,
which gives 500 to 1,500 entries a second at any load. A node first sent at most every 0.5 ms. It now waits a third of
the time that its writes take, between 0.1 and 2 ms. Two alternating runs of each could not tell the two apart on this
machine; the reason for the change is that one constant cannot suit both a local disk and a far zone.

Strict barriers had the same flaw. A node kept one in flight, or sent another after 1 ms. On a quick network all 128 readers
came to wait for the same one, and the node stood idle. One node, closed loop, settings taking turns each second:

| least time between barriers | none needed (plain reads) | 1 ms | 0.1 ms at the node | at the leader | at both | at the node, and keys fetched meanwhile |
| --- | --- | --- | --- | --- | --- | --- |
| thousand operations a second | 158 | 118 | **127** | 116 | 128 | 121 |

The node now waits a third of a barrier's round trip, between 0.1 and 1 ms, so a slow network gets no more messages than before.
On a slower, quiet machine, runs of 5 s could not show the gain: 71, 75 and 90% of the plain rate, against 78, 75 and 78% for 0.1.0.

## Slow disks

A commit does not need the leader's disk, but the leader must hold what it has not synced, and stops at 8 MB. A hung disk
would then stop the cluster with a healthy majority and no election. It now hands over after 300 ms of that. This was
found by reading the code, not by a test.

## Segments

Frames are padded to whole blocks and written with direct I/O into files that were filled beforehand or recycled. So an
acknowledged block is never rewritten, there is no page cache to count, and fdatasync needs no journal. The price is
4 KB an fsync. Votes go into two blocks of one file for the same reason: a rename would put two journal commits into
every election.

## The log alone, in 0.3.0

The log alone: `build/dev/log_bench --log LIST`, whose clients apply nothing. Three replicas and the clients shared 20
cores and one virtual disk with other work (load average 35 to 55), so ranges are wide.

| work | flags | figure |
| --- | --- | --- |
| pipelined writes | `--clients 3 --depth 2000 --bytes 100` | 0.8 to 2.4 million/s, in three runs |
| the largest writes, all at once | `--clients 12 --depth 1 --bytes 16000000` | a replica peaks at 107 MB |

The slowest write in the second of a fault, five times each, with `--clients 12 --rate 50000`:

| signal to the leader | median | worst |
| --- | --- | --- |
| KILL | 22 ms | 33 ms |
| TERM | 12 ms | 27 ms |

Twelve clients writing 200 bytes each time, with the replicas, over loopback on five cores. The log is on a RAM disk, so these show the
protocol and not a disk. The two releases took turns, two to five runs each. Nothing here was measured on separate machines.

```sh
tools/limp.py --dir DIR --replica-cores 0 --bench build/dev/log_bench --freeze none -- --clients 12 --rate 50000
```

| 50,000 writes a second | 0.3.0 | 0.2.0 |
| --- | --- | --- |
| write p50; p99, in ms | 1.0 to 1.6; 1.6 to 4.0 | 0.7 to 1.4; 1.9 to 4.3 |
| the leader's cores; MB/s sent; thousands of packets a second | 0.45 to 0.57; 20; 36 to 41 | 0.63 to 0.68; 60; 53 to 79 |
| a follower's MB/s sent | 59 | 30 to 50 |
| each replica in a cgroup with a quota of 0.45 cores: p99 | 3.7 to 7.8 ms | 42 to 46 ms |
| `--freeze leader`, for 30 ms in every 100: p99 after 5 s | 3.8 ms | 36 ms, one run |
| the leader is paused for 2 s: the slowest write | 139 to 148 ms | 582 ms, one run |
