# An old directory took another node out of the crew

Found by: a tester of the fixes to the log (a model), on the real system. No release had it.

**How it showed.** A node was removed, and a new one got its address. While that was stopped, the first directory was started elsewhere. The leader took it for a move, so the log could trim on two disks of five.

**Cause.** A directory named its place by the address alone.

**Fix.** Each directory has a random label, which goes into its `Join`, and a move needs the labels to agree. The log keeps the last seat of each dropped node for that.
Comparing the copy's position with the seat's would need that too, and fails for a node that restarts just before it moves.

**Cost.** One small file in each node's directory, and one beside a replica's base. A seat of an earlier release has no label, and goes by its address.

**Test.** `Crew.ADirectoryDoesNotTakeThePlaceOfAnotherThatHasHadItsAddressSince`.

**Since 0.7.0** moves and labels are gone, with their tests: [a new address is a new member](../a-new-address-is-a-new-member.md).
