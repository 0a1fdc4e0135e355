# A waiter under a watch got an error in an outage, and a second outage closed a transaction at once

Found by: a tester of the server (a model), and a review. Both came from [keeping watching connections open](watching-connection-is-closed-at-a-pop.md).

**Cause.** That fix gave `NOTRUN` where the interface promises a close without exception. Workers that have forgotten an `UNWATCH` die of the error. The 3 s after which such a connection was closed also ran from its first refusal ever.

**Fix.** The exception is deleted, so a blocking command is closed as on 0.5.0 and in Redis. The time of a repeated `WATCH` starts again once the node has served.

**Cost.** A program that blocks between `WATCH` and `EXEC` loses its watch with its connection. The strict and cluster ports guard that transaction, and the plain port does not, as after any lost connection.

**Tests.** `LostLog.ClosesAWatchingClientAtABlockingPopAsAnyOther`, which replaces the test of the opposite, and `GivesAWatchingClientItsTimeAgainInASecondOutage`.
