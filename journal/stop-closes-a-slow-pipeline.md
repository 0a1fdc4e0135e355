# A node that stopped closed a slow pipeline between two packets

Found by: an engineer (a model), by reading. A simulated test showed it.

**Cause.** A stopping node closed every idle connection, and on a slow link a pipeline is idle between its packets. Libraries then send all of it again.

**Fix.** The node stays while input goes on that looks like packets of a pipeline with writes. Pipelines that follow each other look the same, so it holds the first such burst for 500 ms. A client that falls silent was waiting for replies: it gets them, and then the close, with no error.

| option | why not |
| --- | --- |
| Stay, without the hold | Every client that sends one pipeline after another would get `NOTRUN` at each restart |
| Serve every writer for some seconds more | node-redis moves at its sentinel's news, and [resends what is under way](one-node-to-a-client.md) |
| Hold every writer | Each lone command would wait half a second at each restart |

**Also.** In an outage, the node listened for only 250 ms before it invited a resend. It now listens for as long as the connection's last gap and a little more, up to 1.4 s.

**Tests.** `Stop.*` and `LostLog.DoesNotCloseAPipelineWhosePacketsAreFarApart`.

**Cost.** At a stop, a busy client's last pipeline takes 500 ms longer, and a slow one delays the stop by up to 8 s. A client that writes about once a second gets its first refusal in an outage that much later.

**What is left.** A packet for each short command is the same bytes as a shared connection, which has to leave a node that stops or is cut off. Two tests of that are expected to fail.
