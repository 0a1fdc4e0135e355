# Client threads that own their connections

## The problem

[Client threads](threads.md) could answer only hot reads with nothing in flight, and apply stood still while they did. On six cores 60% of the loop went to that lock. All parsing of writes, and every
multiplexed connection, stayed on the loop, which was full near 100,000 operations a second on two cores and on six alike. [Snapshots](snapshots-design.md) took away the need for phases. That left the question of where a connection lives.

## The options

| option | verdict |
| --- | --- |
| Keep borrowing: any free thread takes a ready socket, and the loop has the rest of the connection | Without phases, each connection needs a lock that the loop also takes, for every reply to a write. Not built |
| A thread owns the socket, and the loop reaches it through a proxy | The rules on memory rely on a `flush` that has happened when it returns. Not built |
| Threads own connections for reads, and send them to the loop for each write | All system calls of a load of writes would be the loop's. Not built |
| **The whole connection lives on one thread, and can move between two advances** | Chosen. There is one path for reads. The crew, inlets, call queues and phase lock went |

So borrowing was compared with ownership only as the program before against the program after, and not on the same snapshots.

Three rules keep it small.

- **A thread does only what is ordinary.** For a refusal, a deadline, the spool or any shared table, the connection goes to the loop, where the old code runs unchanged. The same move balances the load.
- **Writes and replies pass through queues that belong to the connection,** so a move needs no handshake and no draining. Draining would cost a multiplexed connection a round of the log each time.
- **For rare commands the loop holds the threads** between two turns. Users, settings and counters then need no locks or copies.

A thread learns of the node's state up to a turn late. A write that it took on is refused by the loop if the node has stopped serving, and otherwise goes in as if it had come a moment earlier.
So the limit on a crowded log is softer: in the test that allows 100 writes ahead, 1,035 get there.

## What it gains and costs

Commit 6dbe0651 against bea4fc6e, which also has snapshots, [cold reads on threads](cold-reads-on-threads.md) and three-hop writes. Builds without a profile, on a machine that ran nothing else, three runs by turns.
Its host was busy during the second new run.

| row | before | after |
| --- | --- | --- |
| pooled, 16 cores, thousands a second | 251, 272, 209 | 449, 264, 461 |
| pooled, 8 cores | 208, 224, 210 | 201, 221, 278 |
| pooled, 2 cores | 119, 102, 96 | 103, 75, 97 |
| contended trades, 2 cores | 84, 78, 70 | 79, 49, 68 |
| pipelined `SET`, 8 cores | 383, 376, 327 | 351, 343, 417 |
| one of twelve at 35,000, 2 cores: µs an operation | 43, 41, 40 | **52, 47, 50** |
| its read p99, ms | 4.1, 3.8, 2.9 | 3.5, 2.5, 8.7 |

**Sixteen cores gain, and two cores pay a fifth more.** On that machine neither program kept the limits at 50,000. One profile of each at 35,000, over 400,000 players, in µs an operation:

| | sockets | scheduler | cache | apply, commands | libraries | disk reads | parsing, replies | merges | in all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 19.1 | 1.3 | 4.0 | 3.1 | 2.1 | 3.7 | 1.0 | 4.4 | 41.9 |
| after | 18.6 | 1.1 | 6.6 | 5.3 | 3.2 | 5.6 | 2.2 | 2.7 | 49.3 |

We had suspected wake-ups between threads, and they are not it. While any thread reads, apply copies each record that it changes, for the writes of all twelve nodes. With only 400 reads a second, the loop's time for a write
still rose from 10 µs to 13.7. Disk reads cost more, probably because two rings each make smaller batches. At 45,000 the busiest thread fell from 0.95 of a core to 0.89, and the node rose from 1.58 cores to 1.85.

## Tried for two cores

The first two ran while the host was busy, so they show little. They are µs an operation at 45,000 offered, against 45.3, 48.0 and 47.5.

| change | result |
| --- | --- |
| The thread keeps the socket and has the loop run its reads, so nothing is published ("Try having the loop run a client thread's reads, on two cores") | 53.9, 47.6, 41.6. No clear gain, for a second path. Taken out |
| Disk reads gather for 1 ms, not 0.4 | 43.6, 41.3, 43.5. Worth a quiet run |
| No client thread, one of twelve at 15,000 | 0.91 and 0.94 cores against 1.20 and 1.22, with no worse a tail. But the loop alone is full at 27,000 |
| No client thread on an all but idle node ("Let the loop serve an all but idle node alone"), at 2,000 a second | 57 to 61 µs a command against 62 to 67, which is a hundredth of a core. Taken out |

The loop alone thus saves time only on a node that has plenty. The next things to try are cheaper copies and one batch for both rings.

## Why sockets cost more than the floor

They were 4 to 7 µs [above `socket_bench`](one-machine-benchmark.md). It is not the number of calls. These counts are for each command, on two cores, with data in memory:

| | system calls | `epoll_wait` | receives | sends | context switches |
| --- | --- | --- | --- | --- | --- |
| 40,000 a second, before | 2.28 | 0.46 | 0.89 | 0.90 | 0.10 |
| after | 2.28 | 0.44 | 0.89 | 0.89 | 0.22 |
| 2,000 a second, before | 2.79 | 0.90 | 0.90 | 0.90 | 0.76 |
| after | 3.14 | 1.06 | 0.91 | 0.92 | 0.98 |

In one profile, on a busy machine, `sock_def_readable` took 17% of the client threads' time, or about 4 µs a reply. On loopback the sender pays for waking the receiver. The game's generator sleeps, and that of `socket_bench` never does.
Clients on other machines should not cost this.

## Balance

A node starts with one thread, takes more while all are over 60% busy, and uses the loop last. The first version acted on each period of 50 ms. Every stall of the log then looked like a lull, and every burst of apply like an imbalance.
On eight busy cores it moved 4,241 and 4,437 connections in 3 s. With a gap that has to last two periods, and a lull twenty, it moved 780 and 2,044. On two cores 213 and 790 became 12 and 24.

Subscribers' sends are now all the loop's. A write behind a message for 3,000 of them took 21 to 23 ms before, and 25 to 29 ms after. With at most 64 such sends in a turn
("Send to members first, and to only so many clients in one turn") it takes 2.5 to 4.3 ms, and the last subscriber waits no longer.

## What the checks found

- **A wrong answer.** A reply over 128 KB on a thread became "too much work". The old path had hidden that by discarding every error. No test saw it; the benchmark's check of answers did, once in some hundred thousand operations.
- A blocked client with much input behind it was never closed. That fault was old, and a new order of the simulator's draws met it.
- Three planted bugs: a stale barrier on a thread, a fetched connection that passes its own earlier writes, and a write that goes in behind a bounced one. The first tests found only the third, and were sharpened until they found all.
  The cluster simulator was tried on the stale barrier, and found it at seed 59.
- ThreadSanitizer found no race under the history test's load.

[A node on busy cores](busy-cores.md) goes on from here.
