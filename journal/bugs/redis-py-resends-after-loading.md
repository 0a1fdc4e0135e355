# LOADING from a node that had just started made redis-py 8 run writes twice

The deal of slots is gone: each client now has [one node](../one-node-to-a-client.md).

Found by: an engineer (a model), reading the library's source. Confirmed with release 8.0.0: a pipeline with an `INCR` for each of three nodes, one of them restarted, gave `[1, 2, 2]` and no error.

**Cause.** The library tries a refused command again alone. A second `LOADING` is a kind of `ConnectionError` to it, for which it sends the whole pipeline again, since a change of February 2025. The [earlier fix](redis-py-resends-a-pipeline-to-all-nodes.md)
needs a deal, and a node that has just started has none.

**Fix.** A node that has not served yet lets a command under redis-py's name wait for 1.3 s. After that it says `TRYAGAIN` for commands with a key, if it has no copy, or finds a map in use and itself in no deal. The same case gives `[1, 1, 1]`.
Connections without a name keep `LOADING`.

| option | why not |
| --- | --- |
| go by the stored `default-consistency` alone | an empty or old directory does not have it |
| `TRYAGAIN` from every node that has not served | the first fix. Plain redis-py retries only `LOADING`, and a model that tried to break it got 261 errors in one restart |
| `LOADING` the first time | the second try comes on a new connection, and looks like a first |

**Test.** `RestartedNodes.DoNotSayLoadingToRedisPyBeforeTheyKnowWhetherAMapIsInUse`.

**Cost.** Plain redis-py 5 or later gets `TRYAGAIN`, which it does not retry, from a node that is without a copy for longer than that.

**What is left.** A copy from before the first request for a map, whose replay up to there takes longer than that wait.

**Two more ways in** were closed later. A node that had not yet joined took itself for dealt in, and said `LOADING` though its copy showed a map (`test_a_node_that_has_not_joined_yet_does_not_say_loading_to_redis_py`).
And a node that was killed within seconds of the first request for a map had such an old copy, so each now makes a checkpoint at that request (`ThreeNodes.EachCheckpointsAsSoonAsAMapIsInUse`).
An empty or restored directory remains. Only a peer could tell that node, outside the log, and `TRYAGAIN` for all would bring back the errors of plain redis-py at every long restart.
So does an upgrade from 0.3.0, whose copies do not record a map: a tester (a model) had 12 to 79 of 27,000 pushes run twice (`KnownFaultSayLoadingToRedisPyUntilAllHaveBeenUpgraded`).
