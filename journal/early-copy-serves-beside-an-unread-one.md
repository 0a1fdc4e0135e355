# After a tie, a copy that nobody chose can serve

Found by: a tester of copies (a model), on real processes. Still open.

**How it showed.** Two nodes tied. One failed its reads as it restarted, and the other started on a directory from before the tie. After 4 s that one served its wrong copy.

**Cause.** A disputed node that has closed its copy reports no checkpoint. So its peer finds that no other member can have a copy, and goes on with its own.

**Weighed.** Counting every node that is `diverged`: nodes that only doubt their copies report that too, and would wait for each other for good. The report would have to say that a node is disputed. No code was tried.

**Test.** `TwoNodes.KnownFaultACopyFromBeforeATieIsServedBesideADisputedOneThatCannotBeRead` is expected to fail.
