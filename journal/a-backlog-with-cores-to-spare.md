# A backlog with cores to spare

## The questions, written before any machine was borrowed

[On seven machines](hundreds-of-machines.md#seven-machines), four nodes that each served 50,000 operations a second and applied 50,000 writes had a backlog of seconds, while they used only 1.2 to 1.5 of their two cores.
On one machine a node with that load keeps the limits, so 32 cores cannot show the cause.

1. Was it the rig, whose three cores also had to hold a spinning generator and the network's tunnel? Or does a node wait for something that loopback and a fast disk hide?
2. What is a write's median between machines under that load? On one machine every write still takes the clock round.

The same seven machines answer both, with a fourth core for each node. This is not the run on twelve, which waits until the rows on one machine hold.

## What they showed

Three replicas and four nodes, on machines of 4 cores, held for about 12 minutes. Each node had 2 cores and a million players in 256 MB. The program is ea9fc315, by `make build`. One run a row; the figures are of the four nodes, in order.

| connections to a node | time that the hosts took, % | read p99, ms | write median | write p99 | cores |
| --- | --- | --- | --- | --- | --- |
| 128 | 1 to 6 | from 4 ms to 6 s, second by second | | | 1.4 to 1.5 |
| 384, for 40 s | 2.2, 2.9, 0.2, 7.2 | 9.1, 5.1, **1.6**, 1,737 | 6.6, 5.2, **4.5**, 37 | 26, 18, **12**, 1,753 | 1.5, 1.3, 1.4, 1.6 |
| 384, for 15 s, the first under `perf` | 1.7, 3.6, 1.4, 6.0 | 64, 6.5, **4.5**, 160 | 7.6, 5.1, **4.2**, 13 | 78, 21, **19**, 178 | 1.6, 1.4, 1.3, 1.7 |

**Neither guess was right: it was the clients' pool.** To make four nodes apply twelve nodes' writes, we had tripled the share of writes and left the pool at 128. But 12,500 writes a second of 8 ms each take up 100 connections,
so any hiccup filled the pool, and a full pool serves little more than is offered. Three times the writes need three times the connections.

**With that mended, the host decides.** Only the node that kept its processors (in bold) kept the limits. The one that lost 6 to 7% also took a fifth more time for each operation, and had no room left. Its client thread was the fuller of its two, at 75% against 66%.
The leader lost 11% in the longer run, and a bare round trip to it had a median of 1.2 to 2.3 ms and a p99 of 5 to 9.

**A wrong guess.** The generator's core, which never sleeps, lost 0 to 2%, and the nearly idle fourth core up to 14%. So we thought that a core loses its time when it wakes, and that a node should poll.
To try that, we kept every core busy with a loop at idle priority, for three spells of 10 s. The read p99 rose from 1 or 2 ms to about 10 on the three better nodes each time, and fell again afterwards. The time lost did not fall overall.
