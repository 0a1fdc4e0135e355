# A waiter under a watch got an error in an outage, and a second outage closed a transaction at once

Found by: a tester of the server (a model), and a review. Both came from [keeping watching connections open](watching-connection-is-closed-at-a-pop.md).

**Cause.** That fix gave `NOTRUN` where the interface promises a close without exception. Workers that have forgotten an `UNWATCH` die of the error. The 3 s after which such a connection was closed also ran from its first refusal ever.

**Fix.** On the strict and cluster ports a blocking command is closed at once, and its watch is left behind. The time of a repeated `WATCH` starts again once the node has served.

**Tried.** We first closed on the plain port too, as 0.5.0 does. A tester (a model) then lost an update with ioredis, whose `EXEC` ran on a new connection without its watch. That is worse than an error, so the plain port keeps `NOTRUN`, and `LostLog.ClosesAWatchingWaiterOnThePlainPort` is expected to fail.

**Tests.** `LostLog.ClosesAWatchingClientAtABlockingPopWhereItsWatchIsLeftBehind`, which replaces the test of the opposite, and `GivesAWatchingClientItsTimeAgainInASecondOutage`.
