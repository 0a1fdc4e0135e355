# A refused WATCH tied a client to a node that was cut off

Found by: a tester of the clients (a model). In Sentinel mode, every later command got `CLUSTERDOWN` while two other nodes served.

**Cause.** A watching connection was closed only at another `WATCH`, lest its transaction go on unguarded.

**Fix.** It is also closed at any command outside `MULTI` that comes 3 s after its first refusal. To count from the start of the outage would close a client that has been told nothing, perhaps after its guard has run out.

At first this [also closed connections that had a watch](watching-connection-is-closed.md).

**Test.** `LostLog.MovesAClientThatHasGivenUpARefusedWatch`.
