# node-redis lost a live node for good, after a refusal and a redirect on one connection

The deal of slots is gone: each client now has [one node](../one-node-to-a-client.md).

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** `test_cluster_mode_leaves_a_node_that_is_away_and_returns_to_it` failed once in a full run: when the faults were long over, 38 of a player's 60
commands still failed. It then passed 24 times of 24. Our first guess, a player whose last round began before the library had left the dead node, explains two failures at most.

**Cause.** Two rules met. A connection that got `LOADING` is closed at its next write. And node-redis [never reopens](node-redis-broken-after-restart.md) a connection on which it got `MOVED`.
A read got `LOADING` from the node that had just been replaced, and no write followed, since all players were waiting for the node that was dead. Ten seconds later
that same connection was told to fetch the map. The players went on, the first write closed it, and half of the keys had no connection for good.

**First fix.** Such a connection was told only after 20 s, by when its writes had mostly closed it. A client that wrote seldom was still caught. So was any client in the other
order: told first, and refused at any later time, say by a short outage of the log.

**Fix.** One connection is never both told and barred from writing.

- One that is barred is closed where it would have been told. The library reopens it, and the new one is told.
- One that has been told gets `NOTRUN` for every refusal. That invites no resend, so it bars nothing.
- A node took a new connection to know the newest deal, which is not so of one that node-redis has reopened. It now counts one as unaware of an absence if it was made within 10 s of that absence's start, or of
  the node's closing one that was unaware. That also covers a client whose connections all had a refusal as the node died, which used never to be told.

| option | why not |
| --- | --- |
| close a refused connection as soon as the node serves again | mends one order only, and the new connection would never be told |
| `NOTRUN` for all of node-redis | applications and health checks look for `LOADING` and `CLUSTERDOWN` |
| spell the node's address anew in each map, so that the library replaces the connection | it fails the writes under way on the old one, and a certificate names one spelling |

**Tests.** `ClusterMode.NodeRedisIsToldOnANewConnectionInPlaceOfOneThatTakesNoMoreWrites`, `ARefusalDoesNotCostNodeRedisAConnectionOnWhichItWasTold` and `NodeRedisIsToldOfANodeThatDiedJustBeforeItConnectedAgain`. With node-redis 4.7,
a pause of the log for 3 s came before a node's death, just after it, or 14 s after. In each order all of 60 later writes failed before the fix, and none after.

**Is that `NOTRUN` too wide?** It is defined as a refusal behind a write in the same pipeline, and a told connection gets it with no write ahead. Its guarantee, no effect now or ever, holds. A model looked for a narrower rule, and found none.
node-redis itself resends only on `MOVED` and `ASK`, but the promise that no write runs behind `LOADING` is made to applications too, and any later bytes may be that pipeline's tail. So a true prefix, even for a lone read or `PING`, must bar
the connection. Then it is either closed, which loses the node for good, or never writes again. Not telling the library at all loses a dead node's keys for good.

**Cost.** The reads under way on the closed connection fail. A client that starts within 10 s of a node's death is told needlessly, and so meets the library's fault at a later restart, as older ones do.
