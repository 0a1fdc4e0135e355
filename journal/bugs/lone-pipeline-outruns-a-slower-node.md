# One costly pipeline, or a bulk load, outruns a node at 0.7 of the speed

[Mended since](../pace-of-a-slower-node.md), but for the slowest cores. Found by: reading the code after [the same fault under crowds](slightly-slower-node-drops-out.md) had been mended, and then shown in the simulator. By its code 0.5.0 waited for such a node; it was not run.

**How it showed.** Beside one pipeline of 1,500 scripts, the slower node failed 36 writes of its own client, and lost its lease.

**Cause.** Costly writes wait for a single node only in a crowd, and that means two connections or more.

**Tried and taken out.** Two waiting writes counted as a crowd too, whichever connections they were on.

| The last node's speed; 1,000 scripts, one simulated run each | before | after |
| --- | --- | --- |
| 0.7 | fails its client; 6.4 s | serves; 7.5 s |
| 0.7, all cores 1.5 times slower | loses its lease; 8.1 s | serves; 10.6 s |
| 0.7, all cores twice as slow | loses its lease; 11.2 s | loses its lease; 14.8 s |
| 0.3, 0.1 and 0.03 | loses its lease; 6.0 s | loses its lease; 6.1 to 6.3 s |

No write of the pipeline was refused in any of them. But three older tests failed, which pass without it. Beside a slow node the others did 28 writes where over 40 are required,
a node that stayed just within its lease kept its clients, and on equally slow nodes 6 of 150 pipelined writes were not acknowledged.

**Cheap writes**, for their size, never wait for one node. To hold them would bring back what [one slow node once cost all clients](slow-nodes.md).
Queueing every write of over 64 units while a node lags, whatever its size, changed nothing in two runs. But there the simulator's short log left the node behind first, so they say little.
Plain `SET`s did not show the fault, probably because a simulated node pays far more for taking a write than for applying it.

**Tests.** `SlowCores.KnownFaultALoneCostlyPipeline...`, `SlowCores.KnownFaultSoItDoesOnSlowerCores` and `SlowCoresWithALongLog.KnownFaultCheapWritesInBulk...`.
