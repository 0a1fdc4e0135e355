# An outage of a node in an idle cluster left no watch behind

Found by: a review, and shown by a tester of the clients (a model). After outages of 6 to 30 s, in which the client's close was lost, its transaction ran unguarded.

**Cause.** Only the table noticed a node's silence, and it counted at most 250 ms for each entry of the log.

**Fix.** A node leaves all its watches behind when it finds that it has been paused for 1.5 s, is cut off, or is back from that. A timer is enough here, since a wrong one only guards more.

**Test.** `WatchLeftBehind.ByANodeThatWasAwayFromAnIdleClusterAndAgainByALaterBreak`.

**Cost.** A node cannot tell its own network's outage from the log's. So after either, a whole connection's spoiled watch discards unwatched transactions from its address, until its own `EXEC` or for a minute.
