# A node's automatic drop counted as its consent to a skip

Found by: a review. A tester (a model) showed it on real processes.

**How it showed.** A script hung three nodes. The fourth answered it and one more write, and was killed with its disk intact. Once it had been dropped, the others skipped the script, and an acknowledged increment was gone.

**Cause.** The nodes wait until every member has crashed on the operation, and they counted seats. A drop, which only a timer causes, ends a seat.

**Fix.** From behaviour 5, a member that is dropped behind the operation is awaited until it returns, another takes its place, or an operator removes it or rebuilds the log.
All nodes must find the same horizon, whichever checkpoint they begin at, so the reading ahead follows upgrades itself.

**What is left.** If an operator removes or replaces the only node that survived, within 10 s of its answers nothing else shows them. To close that, each node would have to log "I got past it" before it answers, which doubles the rounds of every write. That has not been tried.

**Test.** `SkipAgreementTest.AMemberThatWasDroppedIsAwaitedUntilAnOperatorRemovesIt`.
