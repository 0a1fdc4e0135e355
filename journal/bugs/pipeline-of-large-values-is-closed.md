# A slow pipeline of large values was closed in its middle

Replaced: a connection that has written now gets [only `NOTRUN`](../refusals.md#giving-up-the-guesses-070), and the guesses are gone.

Found by: a tester of the clients (a model), before the release. 400 pushes of 40 KB came at 2 MB/s, each in three pieces, across an outage of 4.5 s. Behind writes that had run came `CLUSTERDOWN` and a close, on which libraries resend everything.

**Cause.** To move a client that writes large values, four bursts of one request each ended a refused pipeline. That held at once, and also on the plain port, where a close moves nobody.

**Fix.** A request that comes in pieces, or has 4 KB, continues a refused pipeline. On the strict and cluster ports that ends after 8 s, as for short pipelines, unless requests take over 100 ms to arrive and follow without a pause.
We considered comparing each pause with the time that its request took to arrive. But a request that is one TLS record takes no time.

**Test.** `LostLog.DoesNotCloseAPipelineWhoseCommandsComeInPiecesWithoutAPause`, and `InvitesNoResendOfAPipelineOfLongCommandsThatEachComeWhole`. The first has the input for which `MovesAClientWhoseCommandsEachComeInPieces` had wrongly demanded a close.

**Cost.** A client with several large writes in flight gets `NOTRUN` through an outage, and leaves a node that is cut off 8 s later.
