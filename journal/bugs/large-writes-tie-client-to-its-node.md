# A client that wrote large values never left a node that was cut off

Replaced: a connection that has written now gets [only `NOTRUN`](../refusals.md#giving-up-the-guesses-070), and the guesses are gone.

Found by: a tester of the clients (a model). ioredis saved 100 KB every 50 ms, and got `NOTRUN` for as long as the cut lasted.

**Cause.** Each command came in two reads, which passed for the sign of a long pipeline.

**Fix.** [Bursts](pipeline-in-whole-commands-is-closed.md) are judged by their number of requests. Four of one short request each end a pipeline, and [long ones do after 8 s](pipeline-of-large-values-is-closed.md).

**Test.** `LostLog.MovesAClientWhoseCommandsEachComeInPieces`.
