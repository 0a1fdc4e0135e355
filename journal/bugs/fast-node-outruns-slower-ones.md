# A fast node outran two slower ones, whose writes ended in doubt

Found by: `SlowerNodes.TwoAreWaitedForInACostlyCrowd`, once [costly pipelines shared the window](costly-pipelines-share-the-window.md). It left 5 writes in doubt.

**Cause.** We printed each write's sending and return. A node's window turns over as fast as that node applies. Slower nodes complain only once they lag by 150 ms, and by then the fast one had logged a second of work for them.
All then stood for that second, and began again together. So the slower nodes sent writes that had 0.7 s left, just as the next such burst began. Those took 0.75 s.

| Option | Verdict |
| --- | --- |
| Wider margins | They are what had refused a quarter to two thirds of the pipelines on equal nodes |
| Slower nodes complain sooner | Not built. The burst would still last for a trip through the log, and every bad moment would stop the others |
| **Nodes that lag tell their pace** | Chosen. A faster node works out when they will have applied its writes, and counts those against its window until then (`SlowerNodes`) |

It needs a large share of the nodes to be a fifth slower, so one slow node still slows nobody, and equal nodes are not affected. A node now also times other nodes' long writes, so that it knows its pace without clients of its own.

**Measured** in the simulator: ten crowds on four seeds each, seven of the crowds on unequal nodes. No write was in doubt. Before, one of those crowds left some in doubt in 2 runs of 12.

**Cost.** A lagging node logs five more signals a second under costly work, and fewer in a cluster of over 20.

**What is left.** Nobody knows a pace before the first costly writes, so the first burst still happens. Pipelines that wait through it are refused: 8 to 58% of 12 with writes of 12,000 units. Writes of under 1,024 units are not timed.

**Test.** `SlowCores.AFastNodeKeepsToThePaceOfTwoSlowerOnes`, which fails if no pace is told.
