# A slow pipeline whose packets all ended with a command was closed, and ran twice

Replaced: a connection that has written now gets [only `NOTRUN`](../refusals.md#giving-up-the-guesses-070), and the guesses are gone.

Found by: a review, and shown by a tester of the clients (a model). redis-py behind a slow relay doubled over 5,100 counters across an outage of 2.4 s, with no error.

**Cause.** [The earlier fix](slow-pipeline-closed-in-its-middle.md) counted packets that ended inside a command. Without those, each packet passed for a new pipeline, got `CLUSTERDOWN`, and so led to a close.

**Fix.** `Refusals` now looks at each *burst*, the input between two idle moments. One of several requests and a packet's length may be a part of a pipeline, so what follows it gets `NOTRUN`, which needs no close.

| option | why not |
| --- | --- |
| Any input within a second goes on | Lone commands would get an error that nobody retries, through a whole outage |
| Go by size alone | The same, for values of a kilobyte |
| Never end it | A client that sends one short pipeline after another would never leave a node that is cut off. So on the strict and cluster ports it ends after 8 s of only short bursts |

**Test.** `LostLog.DoesNotCloseASlowPipelineWhosePacketsAllEndWithACommand`, and `MovesAClientThatSendsOnePipelineAfterAnother` for the other side.

**Cost.** Pipelines that are sent back to back get `NOTRUN` where they got an error that libraries retry. What is left is the same bytes as separate requests: a pause of a second, a packet for each command, or on those two ports whole commands through 8 s of outage.
