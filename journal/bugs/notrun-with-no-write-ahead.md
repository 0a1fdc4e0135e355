# A refusal under WATCH was NOTRUN, with no write ahead of it

Replaced: every refusal under `WATCH` is [`NOTRUN` again](../headway.md#refusals-under-watch).

Found by: `test_promises_hold_while_real_processes_fail`, now and then: when a fault began between a new connection's `WATCH` and its `EXEC`.

**Cause.** The [fix for a lost watch](watch-lost-with-a-closed-connection.md) made every refusal under `WATCH` a `NOTRUN`, so that the connection was never barred and then closed. The interface
has that prefix only behind a write, and promises `CLUSTERDOWN` and `LOADING` otherwise.

**Fix.** Such a refusal has its usual prefix, and bars the connection. But one that holds a watch is never closed: its writes get `TRYAGAIN`, and so does its `EXEC`. A further `WATCH` does not close it either, since it may
be of the same transaction. Once the transaction has ended, the next write or `WATCH` closes it.

`NOTRUN` stays where the usual prefix is not safe:

- **A map is in use, and the connection's keys do not rule cluster mode out.** ioredis then answers `CLUSTERDOWN` by fetching the map and sending `MULTI` to `EXEC` again, to another node. That is a lost update.
- **A write has been sent under the watch.** The refusal is then behind a write. The program has probably forgotten `UNWATCH`, and its connection would never write again.
- **The connection is of ioredis or node-redis.** See below.
- **`EXEC` after a `WATCH` that was too large.** Sending it again must not be invited.

| option | why not |
| --- | --- |
| answer the refused `EXEC` with nil | it says that a key has changed |
| close at the next `WATCH` in any case | `WATCH a`, a refused and repeated read, `WATCH b`: the first watch is lost in silence |
| close after some seconds of refused writes | a program that repeats such a write until it succeeds goes on to an unguarded `EXEC` |

**Tests.** `Pipeline.ARefusalUnderWatchHasItsUsualPrefixAndTheConnectionStaysUntilTheTransactionEnds` and `AWatchedTransactionIsRefusedWithTheUsualPrefixAndDoesNotRunIfSentAgain`. The two tests of `NOTRUN` under `WATCH` now set up
the first two cases above, and the two of `EXEC` after a refused `WATCH` expect `TRYAGAIN`.

**The first fix stopped Node.js programs for good** (found by a model that tried to break it). Their one shared connection gets no `UNWATCH` when the read under `WATCH` throws, so 0 of 20 later writes worked. Those libraries get `NOTRUN` again.
Any other connection is closed once it has gone on to a different write 5 s after its first barred one, which no program does that means to `EXEC`. Test: `AWatchThatIsAbandonedAtARefusalDoesNotStopWritesForGood`.

**Cost.** Such a connection's writes are refused for those 5 s, or until its next `EXEC` if they are all the same. The error says so.

**That close hit a fresh watch** (found by a model that tried to break the fix). The 5 s ran on across a new `WATCH`, so plain iovalkey, which gives no name and began again each second, was closed 1 ms behind one, and its `EXEC`
ran unguarded. Now a granted `WATCH` starts them afresh. That alone would refuse such a program for good, so from 5 s after the first barred write `WATCH` is itself turned away: `TRYAGAIN`, and then the close.
Closing at once at a `WATCH` would lose the first of two in one transaction. Cost: up to about 10 s of refusals instead of 5.
Tests: `AProgramThatKeepsBeginningAgainIsClosedAtAWatchAndNeverBehindOne`, `AWatchIsNotTakenForAbandonedByWhatWasRefusedBeforeIt`.

**Keys cannot rule out cluster mode for redis-py** (found by the same model). With a map from when only one node was up, it sends that node keys of all slots. After a restart the node took it for a plain client, answered `EXEC` with `CLUSTERDOWN`,
and the library sent it again on a new connection: a lost update. Now every connection named redis-py gets `NOTRUN` under `WATCH` while a map is in use. Cost: plain redis-py does too.
Test: `ClusterMode.RedisPyIsNotInvitedToResendAWatchedTransactionWhateverItsKeys`.
