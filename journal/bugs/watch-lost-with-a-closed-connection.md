# A transaction ran without its watch, after the node had closed the connection

Found by: a tester of the clients (a model), on the real system, with ioredis and node-redis at their defaults.

**How it showed.** A connection had one read refused in an outage. Any time later, on a healthy cluster, it sent `WATCH gold`, read the key, and made some other write. Its `EXEC` then overwrote another client's
confirmed `INCRBY`, and with ioredis the program saw no error at all.

**Cause.** A connection that got `LOADING`, `CLUSTERDOWN` or `TRYAGAIN` is closed at its next write. Libraries connect again in silence, and go on with `MULTI` and `EXEC` where nothing is watched.
They have that gap with Redis too when a connection breaks, but here the node broke it, with no fault at the time. There were three ways in: a refusal before `WATCH`; one between it and `EXEC`; and a refusal
of `EXEC` itself, which ioredis in cluster mode answers by sending the transaction again, unwatched.

**Fix.** A connection never both holds a plain watch and is barred from writing. One that is barred is closed at `WATCH`, as at a write. One that watches gets `NOTRUN` for every refusal, up to that of its `EXEC`.
`LOCKSTEP WATCH` and `REWATCH` are left alone, since their clients carry the watch along.

| option | why not |
| --- | --- |
| keep the usual prefixes, and refuse writes in place of closing while a watch is held | a program that forgets `UNWATCH` could never write again, and a refused `EXEC` would still be sent again |
| answer such an `EXEC` with nil | it says that a key has changed, and does not help with other writes |

**Tests.** `Pipeline.AConnectionThatTakesNoMoreWritesIsClosedBeforeItWatches`, `NoRefusalTakesAWatchAway` and `NoRefusalInvitesAResendOfAWatchedTransaction`.

**Cost.** `NOTRUN` now also comes with no write ahead of it, and then does not speak of other writes. node-redis fails the `WATCH` at which it is closed, as it would have failed the first write.

That broke the interface, and was [narrowed](notrun-with-no-write-ahead.md).
