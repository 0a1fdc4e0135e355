# node-redis stayed broken after a rolling restart

The deal of slots is gone: each client now has [one node](../one-node-to-a-client.md).

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

In cluster mode and at its defaults, node-redis 4 failed a third to all of its calls with "The client is closed", for good, once the nodes had
been restarted one at a time (`operating/node-redis-after-rolling-restart`).

## The cause

On `MOVED` the library fetches the map over a new connection, made from the options of the one that was told. It turns off reconnecting
in those options without copying them, so the connection that was told is never opened again. It is forgotten only if a later map lacks its
address. We sent `MOVED` at every new deal, and a restart is one. So the first restart spoiled the connections to the other nodes, and the second
closed one of them. Version 6.4 has the same lines. With `defaults.socket` given, the options are copied and nothing is spoiled.

## Options

| option | why not, or why |
| --- | --- |
| `ASK` with an unknown address | It takes the same path |
| Keep a restarted node out of the map for some seconds, so that the client forgets it | `MOVED` may only answer a read with no write near it, so it comes at no sure time, and never to an idle client |
| Never tell node-redis | Version 4 asks for the map on no other event, so a node that stays dead would take its keys along for good |
| **Tell it only when a node has been away for 10 s** | A restart is shorter, and the library rides it out by reconnecting |

## The fix

A node remembers since when each address has been missing from the deal. A connection of node-redis is first told when one that it
may know has been missing for 10 s. From then on it has nothing more to lose, and is told of every deal, so it also learns of the return.

## Tests

`ClusterMode.NodeRedisIsToldOnlyOfANodeThatStaysAwayAndThenOfItsReturn`, and `test_node_redis_in_cluster_mode_works_after_a_rolling_restart`.
The latter first left each node down for 1.5 s and passed on 0.3.0: a client that only reads is told at once, sees the map without the
node, and forgets it. The quick restart is the harmful one.

## What it costs, and what is left

node-redis 4 leaves a dead node after 10 s instead of half a second, and does not follow changes of weight or use an added node until then.
A client that has been told, and later meets a quick restart, is still caught by the library's fault. No server can both move it and spare it, so
the manual gives the option that avoids it.

`cluster_mode.js` keeps new requests coming for node-redis, which it did not at first. We read the library again to see whether that can go. It fetches a map only after `MOVED` or `ASK`, or for a shard channel, and not when a connection
fails or is closed. Fixed players with keys on all nodes are all waiting for the dead one within milliseconds, long before any node can know that it is dead. So it stays.
