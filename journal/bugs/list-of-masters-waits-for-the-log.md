# SENTINEL MASTERS failed while the log took no writes

Found by: a tester of the promises (a model), in the fix for [numbered names of dead nodes](numbered-name-of-a-dead-node.md).

**How it showed.** With a full log, or clocks in dispute, redis-py could not find its healthy node, so an outage of writes became one of reads.

**Cause.** The list waited for every node that had been silent for 2 s. Probes go through the log, so that wait could not end.

**Fix.** It does not wait for numbered names while the log is known to take no writes, and never for over 2 s. It then lists what was last heard.

**Test.** `Locator.TheListOfMastersComesThoughTheLogTakesNoProbes`.
