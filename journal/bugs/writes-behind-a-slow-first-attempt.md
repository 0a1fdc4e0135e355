# Writes are in doubt behind a heavy write's first attempt

Found by: the check of the promises (`large-jobs`), on cores that were 99% busy.

**Cause.** Only an attempt with an ordinary allowance shows a write to be heavy, so nobody halts for it. Nodes held other writes outside the log once it had run for 0.3 s. Those sent before were in doubt if it took 1.8 s.

**Tried, and undone.** After 50 ms a node knows the attempt's speed, and held writes from then on if an ordinary allowance would last over a second. A write that was sent 100 ms after the heavy one was then no longer in doubt.
But in `SlowNode.KnownFaultAWriteThatItLoggedBeforeItKnewIsInDoubt`, a node at a fiftieth of the speed then left a write unanswered for over 3 s, on 8 seeds of 8. That was not traced.

**Not built:** a smaller first attempt, to measure the speed before an ordinary one is risked. Every write of over 16,384 units would take two more trips through the log, which heavy writes between regions cannot spare.

**Test.** `SlowCores.KnownFaultAWriteIsInDoubtBehindTheFirstAttemptOfAHeavyOne` is expected to fail.
