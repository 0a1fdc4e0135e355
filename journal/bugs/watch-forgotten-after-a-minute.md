# A watch at another node was forgotten after a minute

This guard is gone: see [watches left behind](../watches-left-behind.md).

Found by: an engineer (a model), as a limit of an [earlier fix](watch-left-at-another-node.md).

**How it showed.** A transaction that took over 60 s, and whose key's node changed meanwhile, ran unguarded.

**Cause.** Nothing ends the watch of a dead node or a closed connection, so all were dropped by age.

**Fix, in part.** An old watch stays, and counts more narrowly: for a transaction that uses one of its very keys, if a map has been fetched or dealt since, for up to four connections of a node.

| option | why not |
| --- | --- |
| count it like a young one for good | abandoned watches add up until they cover half of the slots. A client that connects anew for each try would never get through |
| have its node repeat it while its connection lasts | a dead node repeats nothing, and ioredis leaves watches on live connections too |
| let one transaction use it up | that may be another client's |

**Tests.** `ClusterMode.AWatchAtAnotherNodeCountsForItsOwnKeyHoursLater` (was the known fault) and `AnAbandonedWatchCountsOnlyIfAMapMayHaveChangedAndForAFewConnections`.

**Cost.** An abandoned watch can cause up to four needless `EXECABORT`s at each node, at any later time, for unwatched transactions on its key. The table stays at up to 3 MB.

**What is left.** Each of the three conditions can let a slow transaction through (`KnownFaultAfterAMinuteAWatchAtAnotherNodeGuardsOnlyTransactionsThatUseItsKey`). Without them the errors would have no end, since an abandoned watch and a slow one look alike.
