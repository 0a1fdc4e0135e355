# Writes were in doubt behind a heavy write's first attempt

Found by: the check of the promises (`large-jobs`), on cores that were 99% busy.

**Cause.** Only an attempt with an ordinary allowance shows a write to be heavy, so nobody halts for it. Nodes held other writes outside the log once it had run for 0.3 s. Those sent before were in doubt if it took 1.8 s.

**Fix, in part.** After 50 ms a node knows the attempt's speed. If an ordinary allowance would last over a second at that, it holds writes from then on. Writes of the first 50 ms can still be in doubt.

**Not built:** a smaller first attempt, to measure the speed before an ordinary one is risked. Every write of over 16,384 units would take two more trips through the log, which heavy writes between regions cannot spare.

**Cost.** Writes also wait outside the log behind a long operation that has waited 50 ms for the disk, so their own cold keys are fetched later.

**Tests.** `SlowCores.NoWriteIsInDoubtBehindAFirstAttemptThatIsSeenToBeSlow` is the former expected failure, with its write at 100 ms. The expected failure now sends it at 30 ms.
