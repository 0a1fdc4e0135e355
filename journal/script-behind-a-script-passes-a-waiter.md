# A script behind a script took a waiter's element

Found by: an engineer (a model), as what [the earlier fix](hidden-push-passes-a-waiter.md) had left. A simulated test showed it: a script pushed, a second one in the same pipeline deleted the key, and the blocked pop got nothing.

**Cause.** Nothing waited if both the push and the taking were guesses. Nor did a script wait behind `BLMOVE`, which has been answered by then, so that the script seemed to have come alone.

**Fix.** The first exception is deleted. A command now counts as pipelined if it had arrived when the one before it began.

**Test.** `ThreeNodes.AScriptBehindAScriptThatPushesLeavesTheWaiterItsElement`, whose cases of a script and of `BLMOVE` were seen to fail.

**Cost.** A script that declares a key with a waiter, behind another script of its connection, waits for that one's reply and for the claim, once for each batch of input. We ran BullMQ with six workers and two producers on four shared cores, twice each:

| adds under way for each producer | median before, ms | after |
| --- | --- | --- |
| 4 | 8.7, 2.9 | 5.2, 8.0 |
| 32 | 15.6, 11.3 | 14.6, 16.3 |

The noise is as large as the difference. By reasoning, such an add takes up to three rounds of the log in place of one.

**What is left.** A second such pair among the commands that arrive together (`ThreeNodes.KnownFaultASecondSuchPairInOnePipelineDoesNot`). We tried waiting for every guess. That mends it, but 200 pairs of a push and a script that takes nothing then took 200 ms of simulated time beside 100 waiters, where the test allows 130, and between regions each pair would take its own rounds.
Only apply can know whether a script takes anything, so an exact fix has to hold it back there.
