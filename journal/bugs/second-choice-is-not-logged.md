# An operator's second choice of a copy was not logged

Found by: a tester of copies (a model), on real processes. It was new in [the fix for spare directories](stale-choice-settles-the-next-tie.md), and in no release.

**How it showed.** An operator chose one copy after a tie, and then the other. A node that came back with the first served it, and two such nodes outvoted the chosen copy.

**Cause.** A chosen node took any choice in the log for its own, though that may have been of another copy.

**Fix.** It logs its own once it has caught up, unless it has met a further tie after the other's.

**Cost.** Each copy of a chosen directory logs a choice, so a node that is down while one starts late copies a peer. A node that is killed between its checkpoint past the other's choice and the further tie can still settle that tie.

**Test.** `TwoNodes.ASecondChoiceOverridesTheFirst`, seen to fail.
