# A pipeline was closed in its middle if an outage first met one of its strict reads

Replaced: a connection that has written now gets [only `NOTRUN`](../refusals.md#giving-up-the-guesses-070), and the guesses are gone.

Found by: a tester of the server (a model), as a gap in [listening for the rest of a pipeline](paused-pipeline-is-closed.md). After four writes had run, it got `TRYAGAIN`, `CLUSTERDOWN` and a close, on which a library resends them.

**Cause.** A strict read times out before the node knows of the outage, and the node listened only once it knew. The simulated tests skipped that phase.

**Fix.** The wait of a command that times out counts as listening. If it follows a write, and more input has come behind it in later packets, the refusal is `NOTRUN`.

**Test.** `LostLog.DoesNotCloseAPipelineWhoseReadTimesOutBeforeTheOutageIsKnown`.

**Cost.** In an overload too, a shared connection or a long pipeline within 10 s of a write gets `NOTRUN` at a timeout, where it got `TRYAGAIN`.
