# node-redis lost a live node for good, after a refusal and a redirect on one connection

**How it showed.** `test_cluster_mode_leaves_a_node_that_is_away_and_returns_to_it` failed once in a full run: when the faults were long over, 38 of a player's 60
commands still failed. It then passed 24 times of 24. Our first guess, a player whose last round began before the library had left the dead node, explains two failures at most.

**Cause.** Two rules met. A connection that got `LOADING` is closed at its next write. And node-redis [never reopens](node-redis-broken-after-restart.md) a connection on which it got `MOVED`.
A read got `LOADING` from the node that had just been replaced, and no write followed, since all players were waiting for the node that was dead. Ten seconds later
that same connection was told to fetch the map. The players went on, the first write closed it, and half of the keys had no connection for good.

**Fix.** Such a connection is told only after 20 s. By then another has told the library, and its writes have closed this one, which it reopens.
Never telling it would leave a client that only reads with the dead node, if an outage had touched all its connections.

**Test.** `ClusterMode.NodeRedisIsToldLastOnAConnectionThatTakesNoMoreWrites`. With the real library, pausing the log for 1.2 s while the replaced node starts forced the failure in 7 runs of 8 before the fix, and in none of 8 after.

**Cost.** A client all of whose connections have had a refusal leaves a dead node after 20 s, not 10.

**Still open.** A client whose first write on a refused connection comes over 20 s after a node has died is still caught, in 3 runs of 3 with the real library
(`ClusterMode.KnownFaultNodeRedisLosesARefusedConnectionIfItWritesSeldom`). `defaults: { socket: {} }` avoids it. Not tried: closing a refused connection of node-redis as soon as the node serves again.
