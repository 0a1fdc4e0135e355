# Guarding what 0.4.0 guarded

[The new guard](watches-left-behind.md) lost three kinds of check-and-set that the old one kept. We ran 0.4.0 to see what it does, and that run stayed as the control in
`tests/test_watches_in_upgrade.py`. It discards a transaction that meets a watch of another node, also behind a further `WATCH` of another key, and does so once on each connection.

## During a rolling upgrade

The watch table is replicated state, so it cannot exist while a node of 0.4.0 is a member. But an upgrade is exactly when connections break and maps change.

| option | why not |
| --- | --- |
| Tell users to pause such transactions | It is no fix |
| Discard each connection's first unwatched transaction on a cluster port | It refuses ordinary programs, and a pool defeats it |
| Send all cluster clients to the old nodes | The last old node has to go too |
| Keep the old code for the upgrade | It goes by libraries' names and by the deal of slots |
| **Speak the old notes, and judge them by a simpler rule** | chosen |

An upgraded node announces its cluster port's watches, remembers the others', and asks its peers for those that it missed while it was down. That last part is the common case: the client's own node is upgraded, and it connects to the same address again.
An old node heeds a note only for the library that it names, so we send five copies, one for each. That is ten small operations for each watch, until the last node is upgraded.

The old notes have no address, and do not say whether the connection is whole. So a transaction waits up to 250 ms for the watches that it meets, and only one that has not ended by then discards it.
Strangers' short watches thus cost time and no error, which is better than 0.4.0 did. A long watch on another node still discards one transaction on each connection. `AnnouncedWatches` can go once upgrades need not start from 0.4.0.

## A further WATCH

`WATCH a`, `GET a`, a break, `WATCH b`, and a transaction that writes both. A left watch now guards every transaction that uses one of its keys without watching that key.

For the whole minute that would be too much. A market watches the buyer and pays the seller unwatched, so after a kill no trade with that seller could succeed, and beginning again at `WATCH` would not help.

| limit | verdict |
| --- | --- |
| only a connection's first transaction | A pool hands the connection to another thread first |
| one discard on each connection | The same, with four threads that have each left a watch |
| a threshold, below which watches no longer count | One thread's newer watch would excuse another's older one |
| **each watch discards one on each connection** | chosen. The guard lists the spent ids, so all nodes agree |

## A transaction that uses none of its watched keys

`WATCH {ann}:gold`, `GET`, a failover, and a transaction that writes only `{ann}:hats`. We had taken 0.4.0's catching this for luck. It was none: cluster clients insist on one slot for the watch and the transaction, so every such
check-and-set in cluster mode was guarded. Its source, and the run, show how far that went.

| the transaction | 0.4.0 | now |
| --- | --- | --- |
| writes that slot at another node, in cluster mode | discarded once on each connection, even if nothing has broken or changed | likewise, but only if the watch is left behind, is from that address, and its key has changed |
| comes to the node that holds the watch | runs | runs |
| writes another slot, or only reads | runs | runs |
| is not in cluster mode | runs | runs |

| option | verdict |
| --- | --- |
| Any transaction without a watch from that address | After one process dies, every redis-py pipeline on its machine would fail once on each connection |
| By slot | One unrelated key in 16,384 would be hit for each watched key. No program rests on such a collision |
| By hash tag, for the whole minute | An application that keeps all its keys under one tag could run no plain `MULTI` for a minute |
| By hash tag, also at the holder's node | 0.4.0 never did that, and the interface's own check wants such a transaction to run |
| **By hash tag, at other nodes, once on each connection** | chosen. Without a fault all of an address's watches are at one node, so nothing bounces |

## A reply that TLS had yet to wrap

Its end was taken 22 bytes a record too low, so a break within those bytes ended the watch, and a resend ran twice. An exact answer needs a map from plain to wrapped offsets in every TLS socket.
`Receipt` takes the end too high instead, if anything is unsent, and never past the end of all output. At worst a resend gets `INDOUBT` a little longer.

## A fresh try at breaking it

Twenty-four clients resent on any node, half of them with a further `WATCH`. Each took a new address after a fault, so that older watches could not mask a gap.
Nodes were killed, stopped and paused for 0.3 to 3.5 s, connections killed, the leader killed, and the whole log paused.

| port | faults | transactions that ran | `EXECABORT` | `INDOUBT` | lost | doubled |
| --- | --- | --- | --- | --- | --- | --- |
| strict | 54 | 19,724 | 103 | 27 | 0 | 0 |
| strict, TLS | 43 | 17,412 | 116 | 31 | 0 | 0 |
| cluster | 48 | 20,613 | 95 | 12 | 0 | 0 |

The program from before these changes lost 10 updates in 12 faults of the same run. With connections on client threads, 31 more faults over TLS lost and doubled none. The network was not cut in these runs.
