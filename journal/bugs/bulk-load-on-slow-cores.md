# Pipelines that made headway on slow cores were refused

Found by: two tests of `slow_cores_test.cc`, which failed at their seeds once [a write took one hop less](../the-followers-reading.md). That only changed the draws. We printed each sending, bounce and refusal, and found three older faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A fast node was 20 operations ahead of the others, where 12 are allowed | A write that comes too late is granted 66 units, and its bounce set its queue's cost to 67, in place of the 12,049 that had been measured. The queue then sent 16 at once, with an allowance of 512 | A bounce can only raise the cost |
| A loader got `NOTRUN` beside one slower node | It waited for that node as one of a crowd, and then as the cluster counted as overloaded. Each wait is bounded by a second, but they follow each other | A queue that has run, and has stood for 0.5 s, sends one write, if its own node keeps up |
| On equal nodes a bystander was refused, or a loader | Only bytes bound the writes that are cheap for their size. Each loader's node had 3.5 MB in the log, so all lagged by 1.2 s. The strains that should have held them waited behind those writes | A node that lags by 150 ms, and has entries to apply, is crowded at 256 KB |

**Measured** in the simulator.

| Story | Before | After |
| --- | --- | --- |
| The fast node keeps to the pace | fails at its own seed, and on 1 other of 36 | with the first fix alone, holds at its own and on 18 of 18; with all three, on 36 more of 36 |
| The bulk load is served on equal nodes, and no loader is refused beside a slower one | 8 seeds of 18 | 71 of 72 |
| Most operations in flight, of both loaders, on 18 seeds | 232 | 129 |

**Wrong guesses.**

- That the loaders of the test's own seed were refused on equal nodes. There it was the second half. The first half fails on other seeds.
- That a node should have over 256 KB to apply before it counts as behind. That held on 23 seeds of 36: one entry had 251 KB, and in each such moment the loader logged another megabyte.
- That the lag is too rough a figure, so a node should stay crowded for 0.5 s. It held on 36 of 36 too, but needs state, and was left out.
- Keeping the cost [had been tried](../headway.md#still-open-crowds-from-several-nodes) and taken for noise. Other causes hid it then.

Our first trace made both tests pass: a look at the clock costs simulated time.

**What is left.** The first burst is logged before anyone lags, so a bystander still waits up to 1.3 s in this story, of the 1.5 that it may. On one seed of 72 it was not served; we did not trace that one. A queue that has never run gets no write through while it waits for slower nodes.
The smaller bound was not timed on real processes, nor between far regions, where an entry is old when it arrives.

**Tests.** `Admitted.APipelineKeepsItsMeasuredCostWhenAWriteComesTooLate`, `Admitted.ACostlyPipelineIsSlowedButNotRefusedHoweverLongOtherNodesLag` and `BulkLoadOnSlowCores.NodesThatAreBehindLogLessOfIt`. Each fails without the fixes, the last on two of its four seeds.
