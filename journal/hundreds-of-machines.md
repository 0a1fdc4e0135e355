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
