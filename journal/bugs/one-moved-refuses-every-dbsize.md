# After one MOVED, a node refused that address's DBSIZE for good

Found by: a tester of the clients' ports (a model), on the real system.

**How it showed.** After `redis-cli -c get foo` at a node that is not the master, `redis-cli -c dbsize` there got `CLUSTERDOWN` ten times of ten.

**Cause.** [The refusal](../one-node-to-a-client.md#replicas-in-the-map-and-moved) was given once on each connection, and the address was remembered without end.

**Fix.** The node counts how many of an address's clients it has sent away, and each refusal takes one off. Connections that never had this node for their master count as one together.
Forgetting the address at the first refusal would be simpler, but of several programs on one machine only one would then fetch the map. A timer would forget a program that scans once a day.

**Test.** `Redirection.AnAddressThatWasSentAwayIsToldToFetchTheMapBeforeItCountsKeysHere`.
