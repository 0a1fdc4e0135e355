# A long write stopped all reads if its node died

Found by: its author, as [a limit of vouching](long-operation-costs-every-lease.md). The check of the promises then showed it in `large-jobs`: one node was killed during a job, and 2 s later both others stopped serving until the job had ended.

**Cause.** A silent node with a write in the queue may have finished and acknowledged it, so the others may not serve the state before it. We had written that no fix could change that.

**Fix.** That holds only while a node may acknowledge without asking. From behaviour 5, a node that has run a heavy write for 200 ms *pledges* through the log to acknowledge nothing until its *release* has been committed. The others need no vouchers of a node whose pledge they hold.
It logs the release just before it commits, and waits up to 0.7 s for it. If it goes on without, its clients get `INDOUBT` until the release has come back.

Not taken: a pledge with every `Halt`. That would cover the first 200 ms too, but a heavy write that is short would pay a further trip through the log.

**Also mended.**

- Vouching ended after 30 s, so that a node with a hung disk would not seem well for ever. That time now runs from when the write's count of units last grew.
- A wait for the others to finish was forgotten only when it ran out, so after one that was abandoned the next long write did not wait. It now ends with its write. That came from reading, and has no test.

**Cost.** A heavy write of over 200 ms takes one more trip through the log. If the log is away just as it ends, it is in doubt where it had its reply.

**What is left.** The first 200 ms, and a write that is not heavy but waits long for the disk (`HeldUp.UnlessThatNodeMayHaveAcknowledgedAWriteBehindIt`).

**Tests.** `SlowCores.ALongWriteWhoseNodeDiesStopsNoOtherNodesReads`, `ANodeThatIsCutOffDuringALongWriteDoesNotAcknowledgeIt` and `AWriteOfOverHalfAMinuteStopsNoReads`. Each failed without the fix.
