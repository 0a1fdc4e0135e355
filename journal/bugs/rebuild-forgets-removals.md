# A rebuild from a node's copy forgot removals and earlier orders

Found by: a tester of the fixes to the log (a model), on the real system.

**How it showed.** A hung node was removed, and the log was then rebuilt. The node woke and served, though a surviving replica knew of its removal.
And a node slept through two rebuilds, of which the first gave up its writes. It was not refused, and an open connection saw its own write vanish.

**Cause.** The new base took only the list of rebuilds from the best surviving log, and with no survivor not even that.

**Fix.** It takes the removals too. A lost order shows as a step of over 100 epochs, and every copy from before that step is refused. Keeping the list in the nodes' checkpoints would be exact, but changes their format.

**Cost.** A node that has been away since before such an order must be emptied even if nothing of it was given up.

**What is left.** Two lost orders within 50 s of each other show as one. That guess has since [been replaced](node-sleeps-through-two-rebuilds.md).

**Tests.** `GivenUp.SoIsOneThatSleptThroughASecondWhichLeftNoRecordOfTheFirst` and `GivenUp.NorByARebuildFromANodesCopyIfASurvivorKnowsOfIt`.
