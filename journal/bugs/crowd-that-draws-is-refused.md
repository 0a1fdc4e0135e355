# A crowd of one wide script was refused if it drew

**Found by** a tester (a model) of the fix by which [writes keep their draws](costly-draws-are-drawn-again.md). 24 clients got `TRYAGAIN` for 7 to 11% of their calls.

**Cause.** A write with a seed of its own shared no preflight, though most draws do not choose the keys.

**Fix.** It [borrows](resent-job-begins-anew.md) the findings of an equal write whose preflight began with the same records, and keeps its own seed. If it leaves that plan, it gets a preflight of its own, and nobody holds still for that.

**Cost.** One more bounce for a script whose draw chooses its keys only late.

**Test.** `CrowdedDraws.ACrowdOfOneWideScriptIsRefusedNoMoreOftenIfItDraws`, which was an expected failure.
