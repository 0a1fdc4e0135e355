# Hundreds of machines

## The questions, written before any machine was borrowed

Every node applies all 50,000 writes a second, which takes about a core. So 32 cores hold some 25 such nodes at most, and their hops take no time. That leaves what only machines can answer.

1. **Seven machines, first.** Writes of [three hops](way-of-a-write.md) have only been simulated. What is their median between real machines, and what does applying 50,000 a second cost a node of two cores there?
   If such a node cannot keep up, 250 of them would show nothing more.
2. **253 machines.** With `game` at 50,000 writes a second from 250 nodes, each with three times more data than memory, is the write p99 within 20 ms on the nodes that keep their processor? Is a write visible everywhere in 100 ms?
   And when the leader and a tenth of the nodes are killed, five are slowed, a zone is cut off and 25 empty nodes join: is anything lost, are the others back within their limits in 2 s, and are all digests equal?
