# A write of about a second put two healthy nodes out of service

Found by: `test_just_under_the_limit_all_of_it_happens_and_just_over_nothing`, which lost leases on a loaded machine. It did so again beside four busy loops on each of two cores.

**Cause.** We logged each node's lag and lease. Vouching ended about 1.1 s into the write, when one node had finished it. The other two needed 3.5 s, by the scheduler's luck. [Nodes commit together](long-write-costs-a-lease.md) only after 1.2 s, so nobody waited.

**Fix.** From 0.6 s on, a node that has finished waits while a large share of the nodes has not. A node now also tells the others to go on once it will finish within its lease, and it judges "too late" by the same estimate, and not by a third of the units.

**Tried.** Waiting for a single node too. At 3.7 times slower, that put a write of under a second in doubt which had its reply before, with no lease lost. So single nodes are waited for only from 1.2 s on, as they were.

**Cost.** A write of 0.6 to 1.2 s takes one or two more trips through the log, and is in doubt if most nodes need several times as long.

**What is left.** One node of three still drops out if it needs 1.85 s longer over a write that takes the others under 1.2 s.

**Tests.** `SlowCores.SoDoTwoThatTakeFourTimesAsLongOverAWriteOfUnderASecond`, which fails without the fix, and `OneSuchNodeDoesNotPutThatWriteInDoubt`. `tests/test_large_jobs.py` no longer sends a command again after `LOADING`.
