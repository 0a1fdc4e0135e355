# An outage of over 8 s closed a pipeline of large values

Replaced: a connection that has written now gets [only `NOTRUN`](../refusals.md#giving-up-the-guesses-070), and the guesses are gone.

Found by: a tester (a model), in the fix for [that close in a shorter outage](pipeline-of-large-values-is-closed.md).

**How it showed.** On the strict port, a pipeline of 40 KB pushes got `CLUSTERDOWN` and a close after its head had run. 0.5.0 was right.

**Cause.** After 8 s of short bursts, a node takes them for separate requests, and moves their client. Each of these commands was a burst of 20 ms.

**Fix.** That time starts afresh while the link is busy: when a command follows sooner than the one before it took to arrive. Going by the commands' size alone would tie a client that saves 100 KB every 50 ms to its node.

**Test.** `LostLog.DoesNotCloseAPipelineThatKeepsItsLinkBusyHoweverLongTheOutage`.
