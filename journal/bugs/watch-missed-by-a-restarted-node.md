# A node that had just restarted ran an EXEC whose watch was elsewhere

This guard is gone: see [watches left behind](../watches-left-behind.md).

Found by: a tester of the clients (a model), as what an [earlier fix](watch-left-at-another-node.md) left.

**How it showed.** `WATCH k` at one node, `INCR k` at another, a restart of the third, and `EXEC` there as soon as it served: it ran. Now it gets `EXECABORT`, after 4 to 30 ms.

**Cause.** Notes are in no checkpoint. The others repeated them only at the next deal, about a second later, and nobody repeated those of a dead node that was still a member. A node that took a copy from a peer missed them too.

**Fix.** `WatchInquiry`. After a start or a gap, a node asks three others at a time for their whole table, with keys and ages. A transaction that may lack its watch waits for one complete answer, for all nodes, or for 0.7 s.
A watch that is withdrawn between question and answer is left out. The repeats at a deal stay as a second way, and now carry their keys.

| option | why not |
| --- | --- |
| wait for the next deal | every `MULTI` of a plain ioredis or redis-py would wait for over a second, and some be refused |
| discard such transactions meanwhile | needless errors for plain clients at every restart |
| keep watches in the checkpoint | a new stored format, and work for every node's apply loop |

**Tests.** `MissedWatches.*`.

**Cost.** Two new kinds of note. An answer has about 30 bytes a watch. Under kills and restarts, plain ioredis and redis-py got no more errors than before.

**What is left.** If no node that knows of the watch answers within 0.7 s, the transaction runs.
