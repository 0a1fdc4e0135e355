# A rebuild's entry was earlier than a barrier

**Found by** the simulator, in `Crew.TheNodesInTouchAtARebuildCountThoughALogIsKept`, after the timing of writes had changed:
"position 17 is 20 ms earlier than a barrier before it".

**Cause.** A rebuild's entries are the only ones that no leader stamps. They got the latest time that the log or a calling node
knew. Barriers are not stored, so when every replica had restarted, and the node with the last barrier too, that time was lost.

**Fix.** The entries get the replica's wall clock, but at most half of the command's wait past the time that is known. So much time
has passed for certain, and one fast clock expires nothing. The wall clock alone would have let it.

**What is left.** The step remains if that replica's clock is behind by the whole outage, or if the absent node's last barrier is
later than all that is known by more than the bound.
