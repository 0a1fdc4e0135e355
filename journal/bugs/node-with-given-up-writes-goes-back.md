# A node whose writes were given up went back in silence

Found by: a tester of the log (a model), on the real system.

**How it showed.** The only node with the last 3,000 writes was paused during a rebuild. It woke, returned to its checkpoint, and served. An open connection saw its writes vanish, and new subscribers heard nothing.

**Cause.** A replica told every member from before a rebuild that it was dropped, before it looked at what that member had applied. The same answer hid "replaced".

**Fix.** It says so only if the log holds all that the node has applied, or the node has no copy. Otherwise the node is refused, as the manual says.
By reading, two more ways led past the check, and are closed. It went by the later of what a node had seen and applied, and now looks at both. And a node took the entries of a later term from its parent even if they did not begin with that term's first.

**Test.** `GivenUp.ANodeThatSleptThroughARebuildIsRefusedThoughItHadSavedNoneOfIt`.
