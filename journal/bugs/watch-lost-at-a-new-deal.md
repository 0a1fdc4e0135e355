# A new deal between WATCH and EXEC made ioredis's transactions unguarded

This guard is gone: see [watches left behind](../watches-left-behind.md).

Found by: a tester of the clients (a model), on the real system, with ioredis 5 in cluster mode.

**How it showed.** Twelve clients incremented 20 counters under `WATCH`, with plain reads beside, while nodes were added. There was no fault and no error, but 7 or 8 of 3,300 confirmed increments were lost.

**Cause.** ioredis routes each command by its map of the moment. `WATCH` went to the key's old node, a `MOVED` on another of the client's connections made it fetch the new map, and `EXEC` went to the new node, where nothing was watched.
Redis Cluster has the same gap in a resharding. But Lockstep deals anew by itself, and prompted that fetch at once.

**Fix, in part.** Unless a node has gone, ioredis is told of a deal only after 2 s, by when earlier transactions are over. Meanwhile a lone `WATCH` of a key that has moved gets a true redirect, so that its transaction begins where it will end.
With a node added every 6 s, 1 of 32,000 increments was lost, and with one every 3 s, 1 of 9,500. Neither was traced. The fetch for one deal can bring the next, and a connection that has not been recognised is not redirected.

At first only the `WATCH` was redirected. A model that tried to break that sent a `GET` just behind it, which was answered here before the watch was set there: a new way to lose an update. What follows on that slot is now redirected too, as in Redis.

| option | why not |
| --- | --- |
| answer such a `WATCH` with `MOVED` to the same node, as reads are | the library sends it there again at once, and the new map then arrives just before `EXEC` |
| hold back the deal until no watch is open | on a busy cluster one always is |
| announce such watches through the log, and fail unwatched transactions on their keys | nothing links a client's connections to two nodes, so other clients' plain transactions would get nil |

**Test.** `ClusterMode.IoredisIsToldOfMovedSlotsOnlyOnceEarlierWatchesAreOverAndLaterOnesGoToTheNewNode`. `KnownFaultAWatchInAPipelineStaysAtTheOldNodeAndAnUpdateIsLost` shows a part that is left. The older test that a client is told at once now names another library.

**Cost.** ioredis uses a new or returning node, or eases a strained one, 2 s later.

**What was left** (and is now [fixed](watch-left-at-another-node.md)). The library can fetch a map at any time, and must when the node of its watch stops serving. Its `EXEC` at the new node is then the same bytes as that of a client which never watched. With each node paused for 2.5 s in turn, 3 and 7 of about 4,600 increments were still lost (before: 6 and 12).
