# A node at 0.7 of the others' speed dropped out under costly writes

Found by: the lead (a model), when `tests/test_heavy_work.py` once gave a bystander `TRYAGAIN` and `LOADING` on an unevenly loaded machine. A regression against 0.5.0.

**Staged** with three nodes on a core each, and a busy loop beside one. At 0.7 of the speed, 0.5.0 passed the test's four loads, and the new code failed two. At half the speed it failed all four.
A core whose other hardware thread is busy is about that slow.

**Four causes.**

1. Costly writes [waited for one node](slow-nodes.md) for 3 s, and then for a twentieth of the time. So any lasting crowd put out a node that was more than a twentieth slower.
2. [`Backlog`](slow-node-keeps-its-clients.md) took the node's speed from how fast it got through the log's time. Writes come in bursts, so that was near zero, and the lag grew on after the others had stopped to wait.
   In the simulator a write was held for 1.6 s, and refused, while the lag never passed 0.75 s.
3. Only writes that had bounced waited. Pipelines of scripts of 125 units never do, and outran the slower node in three runs of three after the other two causes were mended.
4. A hold lasts for a second at most, and did not begin again while the node went on lagging. At 0.7 of the speed a simulated bystander was refused on 2 seeds of 12. On none since holds are renewed.

**Fix.** `StragglerBudget` comes back twice as fast as it is spent, so it lasts for a node that needs under two thirds of the time. Once it is used up, nobody is waited for for a minute, so a far slower node costs what it did.
`Backlog` also counts the operations that are left, and holds nothing if those would take under a second. While a node lags, a connection gets a queue at its first costly write.

**A wrong guess.** With the new budget alone, heavy writes waited for good for a node 250 ms away, because the wait for its halt counted as time without waiting. It is now charged.

**Not taken:** to let all writes wait for such a node, as 0.5.0 did. Among hundreds of nodes some one always lags. So a bulk load of cheap writes at full speed [can still put out a slower node](lone-pipeline-outruns-a-slower-node.md).

**Cost.** Costly writes go at the pace of the slowest node, down to about half of the others' speed.

**What is left.** Half the speed is the edge. Real nodes passed the test's loads there, but in the simulator, on slow cores, a bystander was refused on 3 seeds of 8.
That was before the fourth cause was mended, and was not measured again. Charging the budget only for the time of holds made it 6 of 8, and was taken out.

**Test.** `SlowCores.OneSlightlySlowerNodeIsWaitedForHoweverLongACostlyCrowdLasts`, at 0.7 of the speed. It was first written for half the speed, where it failed without the second fix, but then proved to depend on the seed. That form is `KnownFaultOneAtHalfTheSpeedIsNotAlways`.
