# A doubted copy was erased while no peer would give one

Found by: a tester of copies (a model), by reading.

**How it showed.** In a simulated cluster, a node that doubted its copy, and whose peers were down, erased its store after 4 s in order to apply the log from its start. From then on it had nothing, though the log could still be trimmed on its earlier word, or lost.

**Cause.** [A whole copy stays until enough others have theirs](missing-file-passes-for-a-choice.md), but the way by the log did not ask.

**Fix.** It asks. A copy that must be kept is erased for the log only once no other member can have one.

**Cost.** With a young log, such a node now waits for peers that are down, as it always did with a trimmed one.

**Tests.** `ThreeNodes.ItKeepsItsCopyMeanwhileThoughTheLogHasItsStart`, seen to fail, and `RecoveryTest.ADoubtedOneIsErasedForTheLogOnlyIfNoMemberCanHaveACopy`.
