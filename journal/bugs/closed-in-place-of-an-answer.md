# Three more places closed a connection in place of answering a write

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

The first two were found by reading each way in which a connection ends.

**A waiting pop.** If its client had finished sending, or its node was closing it as a subscriber that had missed messages, the connection was closed at once. Neither the pop nor the writes behind it got a reply.
None of them had run, but the client could not know that. The pop now gets `NOTRUN`, and the rest is refused.
At first every such pop did. But ioredis ends a wait by finishing sending, so each BullMQ worker that was closed raised an error. A client that does so with no write behind its pop hears nothing, as from Redis.
Tests: `ThreeNodes.AWaiterWhoseConnectionEndsIsAnsweredAndSoAreTheWritesBehindIt` and `AClientThatGivesUpItsWaitHearsNothingAsFromRedis`.

**At the limit of connections** a newcomer takes the place of one that is not logged in. That could be one whose user had just been removed, or which had sent `RESET`, with a write's reply still to come.
Now only one that has never been let in gives way. Test: `Users.ANewcomerDoesNotCostARemovedUserTheReplyToItsWrite`.

**A refused write.** With the spool unusable and 75 clients that read late, 11 to 15 pipelines with a write were closed in 35 s, before any error had reached them. A client that does not read is spared
while it is owed a write's reply, but a write counted only while it waited or once it was logged. Refusing it ended that, so the connection was closed with the refusal unsent. A refused write now counts too, and none was closed.
Test: `Limits.NorIsItClosedBeforeTheRefusalOfItsWriteHasLeft`.

**Cost.** A client that never reads keeps its replies after a refused write, as it does after one that ran.

## A close that was no fault

The cases `bounds/long-read-beside-stalled-readers` and `bounds/pipeline-on-large-cold-fields` each ended once with "the server closed the connection", on an overloaded machine. We suspected the rules that close a slow reader.
Steady competition for the core did not bring it back; bursts of 150 to 300 busy loops did, in both, while the cases were still storing their data. The node lost its lease and refused a write. The case sent that again on the same
connection, got `TRYAGAIN` for 2 s, and was closed, as [any refused connection is](../refusals.md). No reply was lost.

`bounds/one-hdel-of-large-cold-fields` later did the same, and it came back with two or three copies at once on five cores and a crowded disk. We kept the replies and logs of seven such runs. In each, the log's leader had
no answer from its disk for 3 s while the case was storing its data. The case got `CLUSTERDOWN`, sent the write again until its connection was closed as refused, and does not reconnect. No member had died.
This release peaked at 233 MB of 256 in those runs, and a build from before the client threads at 250.

With the directories in memory they end with the same words for another reason: the files count against the memory cgroup, and the kernel kills the nodes.
