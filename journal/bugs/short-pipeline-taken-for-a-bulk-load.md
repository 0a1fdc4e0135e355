# A short pipeline was answered after 3 s when the log stalled

Ended by a new rule: deadlines [start afresh with each reply](../headway.md).

Found by: a tester (a model), once in about 800 faults of the history test with a wrong clock.

**How it shows.** The leader was paused, the log moved for a moment, and stalled again. One connection's writes got `INDOUBT` or `NOTRUN` 3.07 s after they were sent. Nothing was lost or wrong.

**Cause.** While client buffers are short, a node cannot read on to see how much a slow stream holds. It takes one with 32 KB left in its socket for a [bulk load](bulk-load-is-answered-late.md), whose time starts afresh at each headway.
Simulation shows this, and does not with free buffers. The first case fits it, but was not traced.

**Why it is left.** Without that guess a true bulk load is refused whenever buffers are short. Asking for earlier headway too would miss a log that moves twice. Neither was built.

**Test.** `LatePipeline.KnownFaultOneIsTakenForABulkLoadIfTheLogStallsWhileClientBuffersAreShort`.
