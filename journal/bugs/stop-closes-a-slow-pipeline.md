# A node that stopped closed a slow pipeline between two packets

Replaced: a node now [stops first and announces it last](../stop-first-announce-last.md), and waits for no pipeline.

Found by: an engineer (a model), by reading. A simulated test showed it.

**Cause.** A stopping node closed every idle connection, and on a slow link a pipeline is idle between its packets. Libraries then send all of it again.

**Fix.** The node stays while a slow link keeps cutting the pipeline's requests in two: five such pieces, each a millisecond or more late, and the last within 250 ms.

**Our first fix was a regression,** which a tester of the clients (a model) found. It held any burst of 512 bytes for 500 ms, and took a client that sent on meanwhile for a slow pipeline. Every shared connection does that, so a busy ioredis client got 7 s of `NOTRUN` at each restart. A fast sender, whom the node had stopped reading, passed for silent. The hold is deleted.

**So was the second,** off loopback, as the next tester showed. A real link cuts each pipeline of 20 KB in two, so five separate ones passed for one that is slow. Now the node stays at the end of a request only for twice as long as the link's pieces have been apart. In the middle of a request it still waits for 250 ms; at first it did not, and the tester had a pipeline closed at a pause of 60 ms. A client whose jobs keep its link almost full can still look like one pipeline.

| option | why not |
| --- | --- |
| Stay for any burst that is as long as a packet | Every client that sends one pipeline after another would get `NOTRUN` at each restart |
| Serve every writer for some seconds more | node-redis moves at its sentinel's news, and [resends what is under way](../one-node-to-a-client.md) |
| Hold every writer | Each lone command would wait half a second at each restart |

**Also.** In an outage, the node listened for only 250 ms before it invited a resend. After a packet of several commands, it now listens for as long as the last gap and a little more, up to 1.4 s. At first it did so after lone commands too, which kept a client with a timer at a cut-off node for 12 s in place of 5.

**Tests.** `Stop.*` and `LostLog.DoesNotCloseAPipelineWhosePacketsAreFarApart`.

**Cost.** A slow pipeline delays a stop by up to 8 s. A client that sends a pipeline about once a second leaves a cut-off node some seconds later.

**What is left.** Packets that end with whole commands are the same bytes as a shared connection, which has to leave a node that stops or is cut off. Two tests of that are expected to fail, and [no rule can tell them apart](no-end-of-a-pipeline-can-be-seen.md). The node now [serves what it waits for](stop-refuses-a-client-that-fills-its-link.md).
Four more tests, `Stop.KnownFaultItClosesASlowPipelineThatPausesBetweenTwoCommands` and those after it, show a close after a pause, after 8 s, and on a fast link.
