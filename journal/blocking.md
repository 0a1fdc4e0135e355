# Blocking pops across nodes

## The problem

Redis serves the oldest waiter inside the push. Here the waiters are on different nodes, and one whose client or node has died
must not be given an element.

## Options

| | For | Against |
| --- | --- | --- |
| Pop for the waiter in the state machine | exactly Redis's order, no extra round | a dead node's waiter swallows an element; waiters must be in checkpoints |
| Every node's waiter races when it sees the push | nothing shared | no order, and one log entry a node for each element |
| Every node keeps the same queue, and the oldest claims by running its command again | order; the dead take nothing | one more round of the log |

Only the third was built: the first breaks a requirement and the second another. The queue is soft. It is made from
[notes](../docs/formats/notes.md), is in no checkpoint, and nothing depends on its being right, since each waiter claims after at
most four grace periods whatever its node believes. A node that starts later simply does not know the older waiters.

The claim's own pop is an event on the key, which wakes the next waiter, and the `del` that follows when the list is empty
cancels that. So a chain of waiters is served without one wasted try.

## Figures

Two nodes and three log replicas, on a machine with a load of about 80 on 32 cores.

| | |
| --- | --- |
| `RPUSH` acknowledged; the waiter on the other node has the element (medians of 300) | 2.3 ms; 3.9 ms |
| 200 waiters served from one push, three runs | 282-351 ms |

Waiters are served one a round, which is the price of the order. It does not cap a busy queue, where a worker finds the list
non-empty and never waits.

## What I got wrong

- I let a newcomer try at once. A worker that pushed and then popped took the element from under the oldest waiter, and
  Valkey's tests of chained moves saw it still in the first list. Now a command that would read or take from a key during a
  hand-over waits for it, up to 100 ms. Pushes and scripts do not wait, or BullMQ's producers would pay a round each.
- A blocked connection stopped reading once enough requests were behind it, and so never saw its client close. A random test
  found the connection still there at the end. It now reads on, and if memory forbids that, the command is refused.
- A node that resumed from a pause could apply a push before it had read a waiter's earlier close, and popped for a client that
  had gone: 6 of 30 runs of the system test on a loaded machine. Client threads report a close later than the loop hears the log.
  A waiter now asks the kernel before it pops, for one system call.
- `SUBSCRIBE` took effect at once. A restarted node replays the log, and would have shown old messages to a subscriber that
  had just reconnected. It now waits for a barrier.

## Who is alive

`CLUSTER SLOTS` and `WAIT` need to know which nodes are serving, and the roster keeps a dead member for a long time. Heartbeats through
the log would cost every idle cluster an entry a node, so there is a roll call instead, only when a client asks.
