# A pipeline that paused, or had a packet for each command, was closed in its middle

Replaced: a connection that has written now gets [only `NOTRUN`](../refusals.md#giving-up-the-guesses-070), and the guesses are gone.

Found by: an engineer (a model), as what [the earlier fix](pipeline-in-whole-commands-is-closed.md) had left. Two simulated tests were expected to fail.

**Cause.** Such input is the same bytes as separate requests, so it got `CLUSTERDOWN`, and later a close, on which libraries resend everything.

**Fix.** The bytes are the same only if the node answers at once. It now holds back its first refusal after a write for 250 ms. A client with separate requests waits, and gets the error that it can retry. One that sends more gets `NOTRUN`, to the end of what it sends.

| option | why not |
| --- | --- |
| Hold it for 1.5 s | Every client's first error would be that late |
| Never end it | ioredis and Lettuce share one connection and never wait either, so they would never leave a node that is cut off. On the strict and cluster ports it ends after 4 s |
| The same while a node stops | Those clients would get seconds of `NOTRUN` at each clean restart |

**Tests.** `LostLog.DoesNotCloseAPipelineWithAPacketForEachCommand` and `DoesNotCloseAPipelineThatPausesForASecond`. `InvitesAResendByAClientThatAwaitsItsReplies` and `MovesAClientThatNeverAwaitsItsReplies` are for the other side.

**Cost.** A writer's first refusal comes 250 ms later. A busy shared connection gets `NOTRUN` in an outage, and leaves its node up to 4 s later.

**What is left.** Packets over 250 ms apart, a `TRYAGAIN` that comes without a wait, and a write that a client thread passes on in the 50 ms before it knows of the outage.
