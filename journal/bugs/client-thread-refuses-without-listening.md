# A pipeline on a client thread was invited to resend as an outage began

Replaced: a connection that has written now gets [only `NOTRUN`](../refusals.md#giving-up-the-guesses-070), and the guesses are gone.

Found by: a simulated test, when it ran on client threads.

**Cause.** A thread learns of an outage up to 50 ms late. The loop then refused the writes that it had passed on with `CLUSTERDOWN` at once, without [listening](paused-pipeline-is-closed.md) for the rest of a pipeline.

**Fix.** Before a write with nothing ahead of it, a thread checks the lease itself, as it does for a read. To answer `NOTRUN` instead was tried, and gave that to lone writes, which are promised `CLUSTERDOWN`.

**Cost.** One look at the lease for each such write.

**Test.** `LostLog.DoesNotCloseAPipelineWhosePacketsAreFarApart`, with `LOCKSTEP_TEST_THREADS`.
