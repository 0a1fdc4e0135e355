# After a tie, a copy that nobody chose could serve

Found by: a tester of copies (a model), on real processes.

**How it showed.** Two nodes tied. One failed its reads as it restarted, and the other started on a directory from before the tie. After 4 s that one served its wrong copy.

**Cause.** A disputed node that has closed its copy reports no checkpoint. So its peer finds that no other member can have a copy, and goes on with its own.

**Fix.** A sound node that has met a tie or a choice waits for every member that is `diverged`. We had turned that down, since nodes that doubt their copies report the same, and would wait for each other for good.
But only the sound one need wait. A doubted one takes its copy back or applies the log, is sound from then on, and meets the tie itself. A node reports `diverged` until its repaired copy is open, so that there is no gap.

**Not taken.** A further state in the report, which nodes of 0.5.0 would not send.

**Cost.** If the chosen copy is lost while a node that lost the tie is still `diverged`, an empty node no longer goes by the log until that one is emptied too, or a copy is chosen.

**Test.** `TwoNodes.ACopyFromBeforeATieIsNotServedBesideADisputedOneThatCannotBeRead`, seen to fail.
