# A script behind a script takes a waiter's element

Found by: an engineer (a model), as what [the earlier fix](hidden-push-passes-a-waiter.md) had left. A simulated test showed it: a script pushed, a second one in the same pipeline deleted the key, and the blocked pop got nothing.

**Cause.** Nothing waited if both the push and the taking were guesses. Nor did a script wait behind `BLMOVE`, which has been answered by then, so that the script seemed to have come alone.

**What we tried.** We deleted the first exception, and counted a command as pipelined if it had arrived when the one before it began. That mended a push by a script, by a transaction and by `BLMOVE`.

**Why it was undone.** A tester of the server (a model) put any script or transaction ahead of a script that pushes, and `LPOP` behind it. The pushing script then used up the pipeline's one guess, and the waiter was served in 0 runs of 8, against 8 of 8 before.
The change also missed commands under `ONCE`. With a log 5 ms away, scripts on an awaited key took 21 ms at the median, against 13 to 15.

A second allowance, for guesses on both sides, was considered and not built. The extra wait would still forget the pushes ahead of it, and use up the 100 ms for which the real taker may wait. So some pipelines would still be worse off.

**Tests.** `ThreeNodes.AScriptBehindAScriptThatPushesLeavesTheWaiterItsElement` is expected to fail. `AScriptOrTransactionAheadOfThePushDoesNotCostTheWaiterItsElement` failed with the change, and passes without it.

**Its cost.** A script that declared a key with a waiter, behind another script of its connection, waited for that one's reply and for the claim, once for each batch of input. We ran BullMQ with six workers and two producers on four shared cores, twice each:

| adds under way for each producer | median before, ms | after |
| --- | --- | --- |
| 4 | 8.7, 2.9 | 5.2, 8.0 |
| 32 | 15.6, 11.3 | 14.6, 16.3 |

The noise is as large as the difference. By reasoning, such an add took up to three rounds of the log in place of one.

**Also open.** A second pair of a push and a script among the commands that arrive together (`ThreeNodes.KnownFaultASecondSuchPairInOnePipelineDoesNot`). We tried waiting for every guess. That mends it, but 200 pairs of a push and a script that takes nothing then took 200 ms of simulated time beside 100 waiters, where the test allows 130, and between regions each pair would take its own rounds.
Only apply can know whether a script takes anything, so an exact fix has to hold it back there.
