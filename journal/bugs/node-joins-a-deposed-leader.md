# A node joined a leader that a duplicate replica had deposed, and ended

Found by: the simulator, in seed 9203455. It was not tried on real processes. **It is open.**

**How it showed.** A second process ran as one of the replicas, on a copy of its disk, and led a recovery. The old leader kept a majority, by the original process. A node restarted twice within 6 ms. Its first start joined the new log, at position 1734, and its second joined the old one, at 1723.
That start was then told that another node had replaced it, and ended. It had not served, and no check found a lost write.

**Cause.** A node's testimony for a recovery is in its memory, so a restart on the same directory forgets the new epoch, and needs no admission. And a seat with a later position than a caller's is taken for its successor, though the two positions are of different histories.

**Not tried.** Comparing positions only within one history would keep the node running. It would not keep it from joining the deposed leader, and whether it could then acknowledge a write there is not known. Saving the testimony on disk should close both.

**Test.** `Simulation.KnownFaultANodeEndsAfterJoiningALeaderThatADuplicateReplicaHasDeposed` runs that seed, and is expected to fail.
