# Costly pipelines that made headway were refused

Found by: the author of [the rule of headway](../headway.md#still-open-crowds-from-several-nodes), who left it open after four cures had failed.

**Causes.** Each of those cures had been tried alone, and there were four causes together.

| Cause | Fix |
| --- | --- |
| Every node sent a whole window, so writes came too late for their allowances and bounced | Nodes count who has lately had costly work applied (`Senders`), and take equal shares. A write from a queue whose cost is known tolerates three to five windows at once |
| The oldest queue took all of its node's window | One that has its part on its way comes after the others |
| A queue that had only bounced counted as cheap, so the first windows were far too large | It counts as costing what the last costly write in the log did |
| One slow round made the margin up to 1 s, for 3 s, and all queues within it were refused | A long delay only holds a write back, and fades as fast as the log drains. It is refused 300 ms before it expires, or sooner if single writes are long or one delay as long as the latest worst would put it in doubt |

Commands refused in the simulator, on three nodes, with one seed:

| Pipelines, depth, units; cores slower by | Before | The first two fixes | All four |
| --- | --- | --- | --- |
| 16, 100, 2,000; 4 | 24% | 35% | 0 |
| 60, 30, 2,000; 4 | 68% | 65% | 0 |
| 30, 20, 12,000; 2 | 63% | 40% | 0 |
| 12, 15, 20,000; 4 | 83% | 83% | 49% |
| 16, 10, 60,000; 1 | 31% | 25% | 0 |
| 16, 8, 60,000; 2 | 69% | 69% | 35% |
| 30, 500, 130; 2 | 13% | 13% | 0 |

None of those was in doubt. With 100 ms in place of 300 the fourth row had no refusals either, but writes on slower nodes were in doubt on one seed of four of `SlowerNodes.TwoAreWaitedForInACostlyCrowd`.
Nothing here was measured on real processes.

**Cost.** A write in a crowd that is refused learns that later, after up to 1.2 s. It is also sent closer to its deadline, so a sudden stall puts it in doubt more easily.
By itself, this left writes in doubt where two nodes of three were slower, so it was held back until [that had been traced](fast-node-outruns-slower-ones.md).

**What is left.** In the fourth and sixth rows one write from each pipeline takes 0.8 s or more, which is close to what the deadline allows at all.

**Tests.** `SlowCores.AlsoACrowdOfThemThroughSeveralNodes`, and `AlsoThoseThatHaveWaitedBeforeTheirNodeKnewItsPace`, which was a known fault.
