# A watching connection was closed at a blocking pop, or at a repeated WATCH

Found by: a review of [the earlier fix](watching-connection-is-closed.md), and shown in simulated tests.

**Cause.** In an outage both closed the connection, so that its client would move. A library then connects again unnoticed, and goes on to `EXEC` without its earlier watches.

**Fix.** Under a watch, a blocking command gets `NOTRUN`. A `WATCH` that repeats a refused further one is only refused again. The connection is still closed if it repeats its first `WATCH`, or goes on to other keys after a refusal: that begins a new transaction.
Never to close it would tie every program that forgets `UNWATCH` after an error to a node that is cut off.

**Tests.** `LostLog.DoesNotCloseAWatchingClientAtABlockingPop` and `MovesAWatchingClientOnlyOnceItBeginsAgain`.

**Cost.** A program that has forgotten `UNWATCH`, and retries one other `WATCH` without end, stayed at its node, until [a later fix](watch-ties-a-worker-to-its-node.md).
