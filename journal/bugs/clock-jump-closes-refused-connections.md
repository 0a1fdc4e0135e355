# After its clock jumped, a node closed refused connections just after writes that had run

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** Once, in the promise check's `clock-jumps`. A library that sees a close resends its pipeline, so the write that ran could have been doubled.

**Cause.** A connection that has been told to resend is closed at its next write, but not within 2 s of one that ran. Those 2 s were timed by the boot clock. A jump ahead costs the lease, which
causes the refusal, and it ended the 2 s in the same instant. We found this by reading, and the test below confirms the mechanism; the run itself was not traced.

**Fix.** The span is counted in sweeps, 42 of 50 ms. A jump fires one timer early, however far it goes. Sweeps stay frequent for that long after any write.

**Test.** `Pipeline.AConnectionIsNotClosedWhileAWriteThatRanMayBelongToThePipeline` now steps the clock by an hour.

**Cost.** The span is 2.1 s, and longer on a node so busy that its sweeps are late.
