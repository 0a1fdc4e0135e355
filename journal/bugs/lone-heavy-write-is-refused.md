# On an idle cluster, a heavy write was refused because the last one had been slow

**Found by** CI. A test that sends scripts at the work limit, one at a time, got `TRYAGAIN` at a first try, with no sign that the machine was starved.

**Cause.** A heavy write is refused early if it might not end by its deadline. The margin was twice the last such write's time less 0.3 s, so after one of 0.65 s the next had half a second to get its turn.
In that time it must bounce, and wait for the slowest node to end the last write and rest for 0.25 s. We have no record of the run in CI. The simulator shows this on slow cores.

**Fix.** The wide margin is meant for crowds. A write that has waited for no other gets a quarter more than the last one's time, and always at least a second for its turn. It is more often in doubt if it runs for longer than the last.

**The test was wrong too.** "The first try has it" is a claim about elapsed time, and a machine can be slow without starving anybody, as when it shares its cores' other hardware threads.
That claim is now made in simulated time, by `SlowCores.HeavyWritesThatAreSentOneAtATimeAllRunAtTheFirstTry`. The system tests keep their claims about outcomes.
[The test of large writes beside loaders](../reads-in-doubt.md#loaders-on-starved-cores) has moved likewise, to `SlowCores.LargeWritesAreServedBesideLoadersThatCrowdTheWayToTheLog`.
A [later review](../changed-tests.md) found those less strict, and put the system tests back beside them.
