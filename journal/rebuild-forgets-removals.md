# A rebuild from a node's copy forgot removals

Found by: a tester of the fixes to the log (a model), on the real system.

**How it showed.** A hung node was removed, and the log was then rebuilt. The node woke and served, though a surviving replica knew of its removal.

**Cause.** The new base took only the list of rebuilds from the best surviving log.

**Fix.** It takes the removals too.

**What is left.** With no survivor both lists are lost. A node that sleeps through two rebuilds, of which the first gave up its writes, then copies a peer and is not refused, so its open connections see those writes vanish. Nodes would have to keep the list in their checkpoints.

**Test.** `GivenUp.NorByARebuildFromANodesCopyIfASurvivorKnowsOfIt`.
