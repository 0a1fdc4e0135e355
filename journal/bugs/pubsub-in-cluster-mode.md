# Pub/sub failed libraries in cluster mode in three ways

The deal of slots is gone: each client now has [one node](../one-node-to-a-client.md).

Found by: a tester of the clients (a model), on the real system.

**redis-py could not publish.** It routes `PUBLISH` by the flag `pubsub` in `COMMAND`, and `SPUBLISH` by its key positions. Both are now reported. Test: `test_redis_py_can_publish`.

**ioredis got shard messages twice** after a node was added or came back. It subscribes at a slot's new node, and relies on the old one to end the subscription, which went on. Its subscribers have a name of their own,
and one is now closed when it holds a channel that is another node's. The library then fetches the map and subscribes again. A pushed `sunsubscribe`, as Redis sends, would leave it deaf until something else made it fetch the map.
Test: `ClusterMode.AShardSubscriberOfIoredisIsClosedOnceOneOfItsChannelsIsAnotherNodes`. Cost: it misses what is published while it reconnects.

node-redis gets no doubles, but its `SUNSUBSCRIBE` goes to the new node. Nothing tells its subscriber from a plain client's, whose subscription must stay, so that is left.

**`PUBSUB NUMSUB` is counted once a node** by libraries that add it up, which breaks Socket.IO's adapter. The request is the same bytes as a plain client's, which needs the cluster's count. The manual lists it beside `DBSIZE`.
