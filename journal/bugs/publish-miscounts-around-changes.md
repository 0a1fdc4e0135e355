# PUBLISH miscounted after an empty restart, a pause, or a new subscription

Found by: an engineer (a model), as what [the earlier fix](restarted-nodes-subscribers-count-twice.md) had left. Simulated tests showed each.

| case | cause | fix |
| --- | --- | --- |
| A node restarts on an empty directory | It cannot know that it had an earlier process, so it sent no note | Any node that sees one with subscribers replaced sends it |
| A node wakes from a pause | It applies a dead node's last notes late, and counted 3 s from then | It forgets all counts, asks for them again, and goes by the log's records for 2 s |
| A subscription changes just ahead of the message | The count was made before the message had its place in the log | If any count has changed by then, it is made again |

**Cost.** For 2 s after a pause of a second, `PUBSUB` waits. If all nodes stood still for 3 s, a `PUBLISH` can miss the subscribers of one that has not yet woken.

**Tests.** `Subscribers.OfANodeThatHasRestartedEmptyAreNotCountedByTheLog`, `OfADeadNodeAreNotCountedAfterAPause` and `AreCountedAsOfTheMessagesPlaceInTheLog`.

**What is left.** A node that was cut off cannot tell whether the others were too, so it kept their counts for 3 s more, until [a later fix](returning-node-counts-dead-subscribers.md). A channel of over 256 bytes, or one with costly patterns, keeps its first count.
