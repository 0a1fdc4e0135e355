# `replica add` said OK and added nothing, and `remove-node` never ended

Found by: the simulator.

Two of 50,000 simulator seeds on 02c12d9c waited in vain for recovery. Both looked like faults of recovery, after a twin and an emptied replica.
That guess was wrong: both were operators' commands. No client's data was at stake. The tests are in `log/replica/orders_test.cc`.

## A deposed leader's OK (2108138)

A twin of the leader log3 won a recovery and removed log1. When the twin ended, the first log3 had the address again, and had not yet missed its quorum.
Its list still named log1, so it answered `replica add log1` with OK. The operator was left with one replica fewer than he had been told.
It takes no twin: any leader that is cut off or paused does the same for 600 ms, also for `remove-node` and `replica lead`.

| option | verdict |
| --- | --- |
| The command believes a leader only if the survey finds a majority in its term, as it does for "not one of the replicas" | The survey and the order are two calls, which may meet different processes. It also makes the operator need a way to a majority |
| Log an entry even if nothing changes | Each costs a checkpoint on most nodes, and the leader cannot tell a repeated request from a new one |
| **The leader holds its last answer, OK or refusal, until a majority confirms a round that began after the request** | Chosen. It is the barrier of strict reads, costs one round trip, and changes no message |

## A removal that asked too seldom (2116278)

Trimming [waits for a removal](../trimming.md#a-removal-that-never-came), for 1 s after each request. The command surveyed the replicas before each request.
Its list named a machine that was off, and not the leader, so a survey took 3.1 s. Trimming moved on in between, and the slowest node never had checkpointed far enough.
An operator with a round trip of 540 ms, which the manual allows, met the same with a correct list.

The command now stays with a leader that is at work on its request, and surveys again only once that says that it does not lead, or is silent for 2.4 s.
The pause lasts 3 s, since a far operator's call alone takes over 1 s. It now ends as soon as the removal is decided, so it is usually shorter than before.
A longer pause alone would have had to outlast a survey and a call, some 8 s, also after an operator has given up.

## A removal that a recovery gave up

A third seed (2140677) raised the question of who can learn of a committed entry that no node has seen, since a recovery may drop it.
`remove-node` could: it said OK at the commit. If one of the two replicas that had the entry then lost its disk and the other died, the node was a member again.
It now waits, as a node's admission does, until a member has seen the entry or every replica has stored it. Changes of replicas already waited for the nodes' checkpoints.

## What is left

Two processes under one replica's name, on two sides of a partition, can each have a majority. The side without the nodes completes no change,
but it still says OK to a command that would change nothing in its own list.
