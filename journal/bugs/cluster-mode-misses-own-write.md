# A client in cluster mode missed its own write

The deal of slots is gone: each client now has [one node](../one-node-to-a-client.md).

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

ioredis, after a node closes an idle connection, sends that node's keys to the others at random until it next asks for the map. A `SET`
went to one node and the `GET` to another, which was a little behind and answered with the old value. The case
`operating/cluster-mode-key-astray` shows it in 10 s.

## The cause

Reads were strict only for 7 s after a map was asked for, and only where a connection's past keys suggested that its client had just
arrived ([cluster-map.md](../cluster-map.md)). Both assume that a key changes node only by a new map. A library owes us no such thing:
every node takes every key, so nothing ever corrects it. The rule had already been patched for two other such routes.

## Options

Node B cannot know that it has applied all that node A acknowledged, unless the read asks or the write waits. So the only question is
which connections pay, and no library marks those of its cluster mode.

| who reads strictly | why not, or why |
| --- | --- |
| A connection whose keys follow the map, for keys of other nodes | A new connection has no past, and a write that went astray makes the read at the key's own node stale too |
| Connections from an address that asked for the map | A machine may reach different nodes from different addresses, and the list grows without bound |
| Only those at strict ports, which every map would name | A node need not have one, and firewalls that work today would stop cluster mode |
| All, for some hours after a map was given | redis-py keeps its map for as long as nothing fails. It is the same guess with a longer window |
| **All, for good, once a map has been given** | Exact. It deletes the window, three bit sets for each connection and a time for each bucket |

## The fix

The summons that precedes every map sets the cluster's setting `default-consistency` to `strict`, in the catalog, so it outlives every
process. A map names only nodes that have answered that summons, and so have applied it. Surveys set it too: they go on for as long as
such clients are connected, which carries the fact over from 0.3.0 once behaviour 3 is in force. Until then each node goes by what it has seen.

An operator who types `CLUSTER NODES` once would otherwise have changed the cluster for ever, so the setting can be put back.

## Tests

`ClusterMode.ReadsAreStrictHoweverLongAgoTheMapWasGivenAndWhateverTheConnectionHasSent` replaces three tests of the window, and asks for
a barrier in every place where they did. `test_a_client_sees_its_writes_by_a_map_that_is_older_than_every_node` restarts all nodes.
Its first form killed them and passed on 0.3.0: they replayed the summons from the log, which opened the window again. It now stops them,
so that they start from a checkpoint.

## What it costs

In a cluster with any client in cluster mode, all reads take a round trip to the log's leader, shared among those that arrive together, and
wait out a change of leader. Strict reads ran at 80 to 92% of plain ones in 0.3.0. Clusters without such clients pay nothing.
