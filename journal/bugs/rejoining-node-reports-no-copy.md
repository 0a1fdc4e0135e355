# A node that joined again seemed to have no copy, and a peer served unchosen data

Found by: a tester (a model) of [the fix](given-up-copy-is-taken-back.md) that exposed it, on real processes, in 4 of 60 tries. It was in no release.

**How it showed.** After a tie and a choice, one of two nodes doubted its copy, and the other was empty. As the first took its copy back, the second found that no member had one, and served what the log gave. Their strict reads differed until the next audit.

**Cause.** A join makes a new client of the log, whose report is all zeros until the node's next tick. That reads as a node without a copy.

**Fix.** Every join is followed by a report at once.

**Test.** `TwoNodes.AChosenCopyDoesNotPassForNoneWhileItsNodeJoinsAgain`.
