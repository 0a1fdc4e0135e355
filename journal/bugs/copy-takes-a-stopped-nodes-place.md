# A copy of a stopped node's directory took that node's place

Found by: an engineer (a model), as what was left of [the rule for moves](which-disks-count.md). It was then shown on real processes.

**How it showed.** A node is stopped, its directory is copied, and a new node starts on the copy. The cluster counted three nodes where it had four, so the log could trim with a disk too few.

**Cause.** A directory's label is in a file, which a copy has too.

**Fix.** The label is mixed with the directory's inode and time of birth. Those stay when the directory is renamed or its disk goes to another machine, and no copy of the files has them.

**Cost.** After a move by `cp` or `rsync`, the old address counts until `remove-node`. So it does on a file system that numbers its inodes anew at each mount.

**What is left.** A clone of the whole disk is the same bytes as that disk on another machine (`Crew.KnownFaultACloneOfAStoppedNodesWholeDiskTakesItsPlace`). To refuse both would let containers that keep their volumes fill the log.
A cloud's volumes have serial numbers that a clone lacks. To mix those into the label has not been tried, for want of such a device.

**Tried for the clone, and undone.** A directory took a seated node's place only if both starts had held one lock, which rules a clone out. The clone's test then counted four nodes.
But five other tests of `Crew` failed: after a move to another machine the old address stayed counted, and recoveries waited for it as a witness.

**Why the log alone cannot mend it.** While the original is stopped, a clone and a moved disk send the same messages. If the count is one too low, half of it can be a minority of the true number. That needs an even count of which some were dropped, or a second clone.
If it is one too high at every move, half of it is in time more nodes than there are, and the log never trims again. So one of the two must be wrong, and only something outside the disk's bytes can say which case it is.

**Test.** `test_a_moved_directory_takes_its_place_along_but_a_copy_does_not`.
