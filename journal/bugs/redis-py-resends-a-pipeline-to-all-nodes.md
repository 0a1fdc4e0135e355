# One node's CLUSTERDOWN made redis-py run other nodes' writes three times

The deal of slots is gone: each client now has [one node](../one-node-to-a-client.md).

Found by: a tester of the clients (a model), on the real system, with redis-py 4.3 in cluster mode.

**How it showed.** A pipeline had an `INCR` for each of two nodes, and one of them was paused for 3 s. No connection was lost and no error was raised, but the healthy node's counter stood at 3.

**Cause.** The library splits a pipeline by node. If any reply is `CLUSTERDOWN` it sends all of it again, to every node. In Redis that error is mostly true of the whole cluster; here it is what one paused, cut-off or stopping node says.
A refused read does the same. By the source of release 8, so does `LOADING` there, if it comes again when that command is retried alone.

**Fix.** Such a client gets `TRYAGAIN` in their place, with the true cause in its text, and sends only the refused commands again. `TRYAGAIN` does not make it fetch the map, so it would stay with a node that is cut off. The connection
is therefore closed where it would be refused once more, which the rule for barred connections allows. After a few lost connections the library fetches the map, and moves on.

Nothing marks its connections, and old releases give no name. A connection counts as perhaps one of them if a map is in use, it gives redis-py's name or none, and every key that it has sent is of slots that this node has been dealt.
Commands without keys, such as `PING`, always get the true prefix.

| option | why not |
| --- | --- |
| `NOTRUN` | the library raises it, and stays with that node |
| `LOADING` | see above |
| `CLUSTERDOWN` at the second refusal | another thread's pipeline may take that pooled connection next |
| do this for every client once a map is in use | plain clients and health checks look for the true prefixes, and some retry only `LOADING` |

**Tests.** `ClusterMode.RedisPyIsNotToldThatTheClusterIsDownOrLoadingButLosesItsConnection`, and `test_a_pipeline_of_redis_py_is_not_run_again_for_one_nodes_refusal` with the library itself.

**Cost.** A plain client without a name, or of redis-py, is treated so too until its keys are spread over the slots, which takes about 25.

**The first fix missed every node that had restarted** (found by a model that tried to break it). The deal is a note, kept only in memory, and nobody dealt anew unless some connection had been recognised. So such a node had no deal,
or an old one from the log without a hand for it, and said `CLUSTERDOWN` as before. After a restart of all nodes, no client was told of anything either. A serving node that finds reads strict by default, and itself in no deal, now surveys and deals
(`RestartedNodes.DealTheSlotsAgainIfAMapIsInUse`). It cannot tell an operator's `CONFIG SET default-consistency strict` from a map in use, so that leads to a deal too.

**The second fix missed old maps** (found by another tester, a model). redis-py keeps its map through new deals, and a restarted node knows only the deals since its start. So after a node was added and the others
restarted, one key passed for a plain client's, and the pipeline ran three times again. It now takes keys in over three quarters of 16 equal parts of the slots, which no hand has unless many nodes were away.
`test_a_pipeline_of_redis_py_runs_once_though_its_map_is_older_than_a_restart` shows it.

**What is left.** A node that has just started is in no deal until about a second after it has caught up, and says `LOADING`. Its clients have lost their connections then, after which this library may resend in any case. That has since been [fixed](redis-py-resends-after-loading.md).
