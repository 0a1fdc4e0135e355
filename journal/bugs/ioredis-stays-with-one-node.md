# ioredis stayed with the one node that had survived

The deal of slots is gone: each client now has [one node](../one-node-to-a-client.md).

Found by: `test_cluster_mode_leaves_a_node_that_is_away_and_returns_to_it`, in 3 runs of 10 on overloaded cores.

**Cause.** Until it has a new map, ioredis sends a dead node's keys to any other. That took away the mark by which a connection is known to follow the map. If its next map gave one node all slots, it could never earn the mark again, and so was not told of the others' return.

**Fix.** At a new deal, a connection of ioredis that lost the mark in the last 5 s gets it back, provided that some client of ioredis has asked for the map.

**Test.** `ClusterMode.IoredisIsStillToldOfDealsAfterItHasSentADeadNodesKeysHere`.

**Cost.** Beside such a client, a plain one that had the mark by chance and lost it in just those seconds can get `MOVED`.
