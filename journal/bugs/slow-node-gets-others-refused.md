# A node at 0.3 of the speed gets the others' costly writes refused

Mended by [measuring the node's speed](../pace-of-a-slower-node.md); the test is now `OneSlowNodeGetsNoCostlyWriteOfTheOthersRefused`. Found by: a tester of the latest changes (a model). It came with [the larger budget for a slower node](slightly-slower-node-drops-out.md).

**How it showed.** Eighteen clients sent pipelines of costly scripts to two healthy nodes, for 22 s, while the third ran for 6 ms of each 20. Two runs each:

| program | scripts run | refused | the slow node |
| --- | --- | --- | --- |
| now | 529, 477 | 351, 433, to the end | serves |
| before that change | 1,109, 1,064 | 61, 46, in the first 5 s | drops out |
| 0.5.0 | 990, 1,078 | 480, 272, to the end | drops out |

**Cause**, by reading. `StragglerBudget` comes back twice as fast as it is spent, so it lasts down to about a third of the speed. At that pace a round of the crowd takes so long that writes are refused as late, which costs the budget nothing.

**No fix was tried.** One might use up the budget when a write is refused during a hold, or refill it only as fast as it is spent. Undoing the change would again put out a node at 0.7 of the speed, which is the commoner case.

**Test.** `SlowCores.KnownFaultOneSlowNodeGetsTheCostlyWritesOfOthersRefused`: 110 of 180 writes fail, and none with equal nodes. It has one burst, in which the slow node does drop out, so it shows the refusals but not that they go on.
