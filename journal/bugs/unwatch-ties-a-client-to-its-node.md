# A client stayed with a node that was cut off, whether or not it sent UNWATCH

Found by: a tester of the clients (a model). An ioredis loop of check-and-sets got 232 refusals in 25 s while two nodes served. One that skipped `UNWATCH` after an error got 4,228.

**Cause.** `UNWATCH` began the 3 s after a refused `WATCH` afresh, so they never ended. And a connection with a watch was moved only at a further `WATCH` or a blocking command.

**Fix.** A transaction's first `WATCH` closes a refused connection as any command does, since there is nothing to lose yet. One with a watch is closed at any command outside `MULTI` once it has been refused for 12 s.

**Cost.** A program that retries for that long inside one transaction has only the guard of a watch left behind. The time is long so that most outages end first.

**Tests.** `LostLog.MovesAClientThatEndsEachRefusedWatch` and `MovesAClientThatHasForgottenItsWatchAfterAnError`.
