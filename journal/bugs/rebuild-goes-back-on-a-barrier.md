# A rebuild's entry was earlier than a barrier

**Found by** the simulator, in `Crew.TheNodesInTouchAtARebuildCountThoughALogIsKept`, after the timing of writes had changed:
"position 17 is 20 ms earlier than a barrier before it".

**Cause.** A rebuild's entries are the only ones that no leader stamps. They got the latest time that the log or a calling node
knew. Barriers are not stored, so when every replica had restarted, and the node with the last barrier too, that time was lost.

**First fix.** The entries got the replica's wall clock, but at most 4 s past the time that was known. A review (by a model) saw that this fails if
that clock is far behind, or if an absent node had a much later barrier. After 30 idle seconds, the simulation showed steps of 26 and 30 s.

**Fix.** The command has every replica's wall clock, and gives the order the time that a majority has reached. That is the leader's own rule. The order's epoch goes by it too.
A command or replica of an older release goes by the time that is known, as before.

**Test.** `GivenUp.NorIsTheTimeOfABarrierThatOnlyAnAbsentNodeHad`.
