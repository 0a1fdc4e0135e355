# A blocked XREAD missed an entry that was deleted at once

Found by: a tester of the clients (a model), and left by [the first fix](pipelined-removal-passes-a-waiter.md).

**Cause.** The reader was woken by the `XADD`, and ran once later writes had been applied too.

**Fix.** Its node takes a snapshot at the change, and the reader tries on that first. To announce readers through the log would cost an entry for each wait, and a node that lags would still lose the race.

**Test.** `ThreeNodes.AStreamReaderGetsAnEntryThatAnotherNodeDeletesAtOnce`.

**Cost.** One snapshot for each stream with readers, in each turn that changes it. As in Redis, a reader gets only the first entry of a burst, and the rest when it asks again.

**What is left.** Readers under `ONCE` or `CLIENT TRACKING` still try only on the present.
