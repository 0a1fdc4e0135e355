# A rebuild revived a removal

Found by: a tester of the log (a model). No release had it.

**How it showed.** A node was removed, joined again, and was paused during a rebuild. It woke, and exited as removed.

**Cause.** The rebuild [takes a survivor's removals](rebuild-forgets-removals.md), and that survivor had missed the later `Join`. A removal marks the address until a node joins there.

**Fix.** A rebuild erases the marks of addresses, and keeps the nonces, which name one process for good. So the removal of a dropped node now records its last nonce too.

**Cost.** A dropped process that had begun to join again before its removal, and then slept through a rebuild, gets in.

**Test.** `GivenUp.ButARebuildRevivesNoRemovalOfANodeThatHasJoinedSince`.
