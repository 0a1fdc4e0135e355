# A caching client missed its own acknowledged write

Found by: a tester of the clients (a model), with node-redis's client-side cache and several tasks on one connection: 2,594 of 7,131 reads were stale, with no fault.

**Cause.** An invalidation was queued behind the reply of the connection's last request in flight, which may be a later log entry. So the write's `OK` left a round of the log before it. On a cut-off node, "forget everything" waited for an `INDOUBT`.

**Fix.** It now follows the reply of the write that caused it, or leaves in the same turn if the write was another's. If a reply that is still to come may be older, because it is withheld or its request reads tracked keys, it is sent again behind that.

**Tests.** `Tracking.AnInvalidationFollowsItsOwnWriteAndDoesNotWaitForLaterOnes` and `NorDoesThatOfANodeThatStopsServing`.

**Cost.** Some invalidations come twice.
