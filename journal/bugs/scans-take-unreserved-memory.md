# A few `KEYS` beside a bulk load took a small node past its memory

**Found by** a tester (a model). Three `KEYS` and a digest took a node of 64 MB to 73, with its cache at the floor.

**Cause,** by the allocator's profile at the peak. Each snapshot keeps up to two walks for its scans to go on with, and nothing bounded them across snapshots. A load makes many runs, and a walk takes a 32nd of the memory and up to 90 KB for each run: 23 MB in all.
Each frozen copy's cache also kept its last eight listings, outside its budget of 1 MB: 7 MB more. And an audit kept the walk of one space while it read the next, for nothing.

**Fix.** A store lets two walks at a time read ahead in all runs at once, or one for each 64 MB if that is more. Further ones read each run by itself, in a quarter of the memory, and so more slowly on a slow disk. The latest listings may take a 16th of their cache, or 1.5 MB. An audit ends each walk.
The same load then peaked at 58 MB in both of two runs. We did not measure the three apart.

**Not taken.** Reserving the worst case would take a third of a small node's memory from its cache at rest. Dropping the oldest kept walk of any snapshot makes scans that take turns seek in every run at each step.

**Tests.** `Scan.ManyAtOnceTakeLittleMoreMemoryThanTwoAndGiveAllRecords`, `Windows.ASmallCacheKeepsFewerOfTheLatest`.
