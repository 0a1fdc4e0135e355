# Counting subscribers across nodes, and delivering without stalling apply

## The problem

`PUBSUB NUMSUB` and `PUBLISH` counted one node. Socket.IO takes `NUMSUB` for the number of servers that must answer
`fetchSockets`, so it silently returned a part. BullMQ's `getWorkers` did the same through `CLIENT LIST`. And every message was
tried against every pattern inside apply: 20,000 messages beside 20,000 patterns froze all nodes for 19 to 36 s.

## Counting

| option | cost at 1,000 nodes | |
| --- | --- | --- |
| Ask all nodes at each command | 1,000 notes for each `PUBLISH`, and 300 ms while a node is dead | right for the rare `CLIENT LIST`, and used there |
| Subscriptions as replicated records | a checkpointed write for each, and a logged clean-up after each death | added later, for scripts: see below |
| **Each node announces its counts in notes** | one note a second from each node with subscribers; every node holds all topics | built |
| The same with hashes for names | a quarter of the memory | `PUBSUB CHANNELS` and patterns need the names anyway |

The third was built first; the others were rejected by reasoning. Its price is a limit for the whole cluster (16 MB of topics in a
256 MB node) where there was one for each node.

Counts are absolute and notes are numbered, so one rule covers a late joiner, a snapshot that skips notes, and a node that was
cut off and forgotten: on a gap, ask for the list. A starting node asks while it is still catching up, so that the answers precede
its first reply. A request that is applied before a list already on its way needs no second list, which keeps a thousand askers
from causing a thousand.

The first design announced after `SUBSCRIBE` was confirmed. A client that then publishes through another node beats the note
by a commit, and is told 0 although the message arrives. Counting when the `PUBLISH` is applied would mend that, but puts matching back into
apply. So `SUBSCRIBE` announces first and waits one round of the log, except inside a pipeline.

`CLIENT LIST` with other nodes' ids made an old hazard likely: `CLIENT KILL ID` through a balancer hit a stranger with the same
number. Each start now numbers its connections from a random place below 2^52.

## Counting in scripts

`PUBLISH` in a script returned 0. A script may store that number or branch on it, so it has to be equal on all nodes, and what a
node has heard in notes is not: it depends on when the node started.

| option | | |
| --- | --- | --- |
| The script's node logs its own counts with it | needs a dry run to learn the channels, and never settles if a channel's name comes from a counter | not built |
| The notes' tables go into each checkpoint | encodes every topic on the loop at each checkpoint: tens of megabytes with a channel for each player | not built |
| **Applying a note also writes it to records** | one tree edit for each changed topic, and one record a heartbeat | built |
| Records alone, for plain `PUBLISH` too | one mechanism, but every node would match every message inside apply again | not built |

Each node's topics are a tree in a space of its own, so forgetting a node or replacing its list is one drop, with no clean-up to
log. The price is a lookup for each node that has subscribers, a few thousand units a message at 1,000 nodes. A node counts while its
last note is at most 3 s old in log time, so nobody has to declare it dead. After an outage its heartbeat goes at once, and its
records are kept for a minute, so no list is needed. If they are gone the note fails, and the node that sees its own note fail lists again.

A transaction counts the same way, so that its connection need not wait to put the counts in. Matching is charged to the script or transaction. Many distinct channels against thousands of patterns like `*:N:*` therefore end in the work
limit's error, and never in a count that is too low. A loop that repeats a channel counts once.

## Delivering

Patterns are kept in order of their literal beginning and end, so `player:*:room:N` costs one lookup and not 20,000 tries.
That cures the reported case (bystanders waited 0.0 s), but not `*:N:*`. The bound comes from the queue: apply pays for 512 steps a
message and a million a turn, and the rest waits. A full queue must drop messages, and a silent gap is worse than a closed
connection, so it closes: first the client whose patterns cost most, and only then all whom the queue concerns.

Slowing publishers instead was rejected: one client's patterns on one node would then slow every publisher in the cluster.
