# redis-py ran writes three times after it had taken a new map

The deal of slots is gone: each client now has [one node](../one-node-to-a-client.md).

Found by: an engineer (a model), by reading the [earlier fix](redis-py-resends-a-pipeline-to-all-nodes.md). Confirmed with redis-py 4.3; release 7.4 did not show it.

**How it showed.** The client had a map of one node. Two were added, the first restarted, and the client read 300 keys there and then fetched the map. With that node paused for 3 s, a pipeline of two `INCR`s gave `[1, 3]`.

**Cause.** Keys of all slots marked the connection as a plain client's for good, so it got `LOADING`. The library keeps its connections when it takes a new map.

**Fix.** The mark holds only while one of the last 16 keys was another node's, and nobody has asked for the map since that key. It also takes keys in all 16 parts of the slots and not 13, since one of two nodes can be dealt 90%.

**Test.** `ClusterMode.NorIfItsFormerMapHadThisNodeAloneOrItsMapGivesItMostSlots`. The case above gives `[1, 1]`.

**Cost.** While a map is in use, a plain client without a name, or of redis-py, gets `TRYAGAIN` in place of the true prefix more often: for its first 55 keys or so, and after a request for the map until its next key of another node.

**What is left.** The asyncio client of 7.4, shared by tasks, ran up to 18 of 30,000 pushes twice when nodes were paused. By its source, it drops all of its connections when a node closes one.
A refused connection has to be closed before it can write again, and nothing tells that client from the other. This was not traced.
