# After a node's return, redis-py scanned every key twice

Found by: a tester of the clients (a model), on the real system.

**How it showed.** A client fetches its map while its own node is down. The node returns, and a write gets `MOVED`. redis-py moves only that slot, and so has two masters.
A scan of 1,000 keys gave 2,000 with `read_from_replicas`, and also without it once the former master had restarted. A listener at each master heard 2,000 events.

**Cause.** [The refusal that makes it fetch the map](../one-node-to-a-client.md#replicas-in-the-map-and-moved) spared connections under `READONLY`, and a restart forgot whom it was owed to.

**Fix.** `READONLY` is no longer spared. A node that has restarted owes one refusal to each address whose master is another.

| also weighed | why not |
| --- | --- |
| Refuse once on every connection to a node that is not the master | `redis-cli` [could never count keys there](one-moved-refuses-every-dbsize.md) |
| Give an empty scan there | A client whose old map has only this node would miss every key |
| `CLUSTERDOWN` in place of the first `MOVED` | It would prevent the second master, but libraries that do not retry it would fail a write at each return of a node |
| Withhold keyspace events there, or refuse the subscription | Libraries that subscribe at any one node would hear nothing |

**Cost.** After a restart, one `SCAN 0`, `KEYS` or `DBSIZE` of such an address is refused though it may never have been sent away.

**What is left.** A listener at both masters still hears each event twice. redis-py 4.3 keeps a node's old role when it fetches the map, so it goes on scanning both.
After a restart, only the first of several programs at one address is told. `test_redis_py_has_one_master_after_its_node_returns` is expected to fail.

**Tests.** `Redirection.EachClientOfAFormerMasterIsToldOnceOnAnyConnectionAndUnderReadonly` and `Redirection.ANodeThatHasRestartedTellsEachAddressOfAnotherNodeOnce`. The fix was not run with redis-py 7.

## Later: a former master that restarts empty

It takes itself for a new node, and so tells nobody (`Redirection.KnownFaultOneThatHasRestartedEmptyTellsNobody`). We tried having every node owe each address that refusal from its start. That mends it, but in a cluster that has never had a fault, the first `DBSIZE` at another node than the master then fails, as
`Redirection.AnAddressThatWasSentAwayIsToldToFetchTheMapBeforeItCountsKeysHere` showed. It was not kept. The log would have to tell a node that it replaces a member.

A second program at one address sends the same bytes as the first one's retry, which must be served (`Redirection.KnownFaultItTellsOnlyOneOfTheProgramsAtThatAddress`).
