# ZINCRBY of a long member on a huge board crashed nodes

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** A pipeline of `ZINCRBY`s on members of over 113 bytes, in a buffered set with cold pages, failed a check in `Tree::edit_leaf`. The cases are
`commands/long-members-of-huge-board` and `storage/long-members-on-huge-board`.

**Cause.** A scouted move skips its writes, except that it really erases the old item if that might join two leaves, so as to meet the neighbour. In a buffered set, changes
must be settled before a leaf is edited, and this erasure did not settle them. So the data was all there, unlike in [the copy's crash](cold-copy-crashes-nodes.md): it was a second, shorter copy
of `move` that had not followed the first when buffering came.

**Fix.** Scouting does not erase in a buffered set, nor an item other than the one that it sought. Dry runs leave nothing, so no outcome changes.

**Tests.** `ColdRun.ScoutsMovesOfLongMembersInABufferedSet` and `RandomColdRuns`.

**Cost.** Such a move may wait for one more read in its turn.
