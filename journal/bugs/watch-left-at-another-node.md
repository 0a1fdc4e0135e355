# EXEC ran unguarded at another node than its WATCH

This guard is gone: see [watches left behind](../watches-left-behind.md).

Found by: a tester of the clients (a model), with ioredis, as what the [first fix](watch-lost-at-a-new-deal.md) left; and another, with redis-py 7.4 in a rolling restart.

**How it showed.** Twelve clients of ioredis in cluster mode incremented 20 counters under `WATCH`, half of them in a pipeline, some taking up to 1.5 s. With five faults a run:

| fault | confirmed increments lost before | after | `EXECABORT` after |
| --- | --- | --- | --- |
| a node is added | 16 of 2,122 | 0 of 2,144 | 18 |
| paused for 2.5 s | 7 of 1,951 | 0 of 3,463 (2 runs) | 30 |
| killed and restarted | 89 of 3,516 | 0 of 9,878 (3 runs) | 410 |

The measure is confirmed increments less the counters' sum, so a write in doubt that took effect could hide a loss. There were at most 7 such errors a run.

**Cause.** These libraries route `WATCH` and `EXEC` each by the map of the moment. ioredis also sends to a random node after a refusal or a lost connection, and for as long as its map names a node that it has dropped.
A stopping node closed a connection between `WATCH` and `MULTI` at once.

**Fix.** `StrayWatches`. While a map is in use, such a library's `WATCH` is answered only once a note of its slot is in the log. A second note ends it. A writing transaction with a key that it does not watch waits for a barrier,
and gets `EXECABORT` if another node's watch on that slot may be its own. That takes a note that the same library has asked for the map: ever for ioredis, and since shortly before the watch for redis-py. Notes are repeated at each new deal for nodes that have joined. A stopping node keeps a watching connection as it keeps one in `MULTI`.

This had been rejected since it would give nil to clients that never watched. An error says nothing untrue, and no library resends it.

| option | why not |
| --- | --- |
| never move slots between live nodes | a node that is added or returns would get no load, and a death moves them anyway |
| announce watches only at a new deal | a dead or paused node announces nothing |
| count a watch only if both nodes have had its slot, and the connection's keys fit a map | tried first, and lost 74 of 3,306 under kills: ioredis's random sends make its connections look plain |
| match the client's host | it may differ from node to node |
| count a watch by the slots that its node has had, and for 10 s after any deal, refusal or request for the map | the second try. Plain clients got the error whenever anyone had asked for a map, and ioredis can send at random for much longer |

The first version also announced only a `WATCH`'s first key, and let a second stray transaction pass on a watch that had been claimed once. And a left-over watch of another key in the slot passed for the right one. A model that tried to break it found all three.

**Tests.** `ClusterMode.ATransactionIsDiscardedIfItsWatchHasStayedAtTheOldNode` (was the known fault), `OrAtANodeThatHasDied`, `OrAtAnyNodeThatIoredisHasPickedAndAgainForEachWatch`, `OrIfRedisPyHasFetchedAMapSince`, and `Pipeline.AStoppingNodeWaitsForTheTransactionOfAWatch`.

**Cost.** For those libraries, once a map is in use: two small log entries for each watched transaction, a round of the log for `WATCH`, and a barrier before other writing transactions. A transaction that never watched can be discarded once.
A forgotten watch delays a node's stop by about 3 s. Up to 3 MB of memory.

**The third version lost redis-py's updates again** (found by the same model): 3 to 9 a run when a node was killed and restarted. The library sends `EXEC` again to the new process, which had not seen it ask for the map. A watch that others report for a node that has gone now counts by itself.
One more loss in four runs came of a watch that was withdrawn as its `EXEC` was logged, by a node that died before answering. It is now withdrawn with the reply.

**After a rolling restart it lost them still** (found by a model that tested that fix). No node remembered that redis-py uses the map, so none reported the watch of a node that had gone. That is now repeated at each deal, as for ioredis,
with a mark so that it does not count as a new request. Test: `ANodeLearnsAtADealThatRedisPyUsesTheMapAndThenReportsItsWatches`.
Three runs of six kills then lost 1 of 25,295, where each had lost 2 to 4. That `EXEC` came about 0.25 s after its node's restart, which is listed below as left.

**A third of ioredis's watched transactions got `EXECABORT` for good** after a rolling restart (found by the same tester). Clients kept different maps and watched one key at different nodes, and a second, unwatched key made each suspect.
The note now has the hashes of up to 8 keys, and a watch does not count if the transaction watches them all itself. Test: `AWatchAtAnotherNodeDoesNotCountIfAllItsKeysAreWatchedHereToo`.
The errors fell from about 30% to between 2% and 7%. In three traced runs, all that remained were of two or three clients that went on sending `WATCH` and `EXEC` to different nodes.
Letting the newer of two watches in a slot stand for both would lose the first of two `WATCH`es that went to different nodes. So different keys still collide (`KnownFaultAWatchOfAnotherKeyInTheSlotDiscardsATransactionThatHasItsOwn`).

**Plain ioredis beside one in cluster mode** gets the error with no end, 74 times in 1,270 contended transactions (`KnownFaultPlainIoredisIsTakenForOneInClusterModeThatHasLongGone`). A client that was idle when a node died sends that node's keys at random for as long as it lives,
asks for no map, and need hold no connection meanwhile. So any end to the suspicion, by time, by keys or by connections, brings its lost updates back. Suspecting only from the first death on would leave the second before that is noticed.

**What was left** has since been taken up: [a node that has just restarted](watch-missed-by-a-restarted-node.md), [watches older than 60 s](watch-forgotten-after-a-minute.md), and [other libraries and shared pools](watch-lost-by-other-libraries.md).
