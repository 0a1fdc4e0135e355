# Waiters missed what a script, a transaction, MOVE or SWAPDB pushed, and slowed pipelines that took nothing

Found by: reviews of [the earlier fixes](replacing-a-key-passes-a-waiter.md), and a tester (a model). Beside a waiter, 500 pairs of `RPUSH` and `EXPIREAT` or `EVAL` took 60 to 110 times as long.

**Cause.** A command either was a push or a removal, or was not. A script may be both. It counted as a removal, which was slow, and as no push, which missed elements.

**Fix.** There is a third answer, a guess (`hand_over.h`). Any script, transaction or swap may have pushed to any key, and a script or `XADD MINID` may take. Of the commands that arrive together one waits for a guess, so a producer pays two rounds of the log for each read from its socket. A far `EXPIREAT`, an old `MINID` and an `LTRIM` that keeps 1,000 elements take nothing.

`XREAD` under `ONCE` now waits as a group of its own, so all nodes know of its claim. A tracking reader gets the kept state as others do, and then an invalidation if that state is past.

| option | why not |
| --- | --- |
| Bounce a write in apply if it takes an awaited element | Exact, but a new kind of logged operation for every command. Not built |
| Wait only for waiters that are older than the pipeline | By reasoning, still two rounds for each waiter, and without end for scripts that serve none |
| Let a script wait for a script | By reasoning, BullMQ's producers would take three rounds in place of one while a worker is idle |

**Tests.** `ThreeNodes.AWaiterGetsAnElementHoweverItComes`, `EveryKindOfStreamReaderGetsAnEntryThatIsRemovedAtOnce`, `ATrackingReaderGetsADeletedEntryAndIsThenToldToForgetIt` and `AWaiterDoesNotSlowAPipelineThatPushesToItsKeyAndTakesNothing`.

**What is left.** A script behind a script, whose [fix was undone](script-behind-a-script-passes-a-waiter.md), and a second guess among commands that arrive together.
