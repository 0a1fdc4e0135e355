# The cluster map, and a client's own writes

The deal of slots is gone: each client now has [one node](one-node-to-a-client.md).

## The problem

A node shows a write to all its own connections at once, and to other nodes' a moment later. Two set-ups that we recommend moved a
client between nodes without its knowing. A pool behind the shipped HAProxy missed its own write 22 and 104 times in 10,000
logins, and cluster-mode clients did just as slots moved. Both now have tests that pause the reader's node across the write, and
fail on 0.2.0 at the first try.

## HAProxy

`balance source` keeps a machine on one node, but not through a failover, and with HAProxy beside each application all traffic comes
from 127.0.0.1 and would go to one node. So the shipped file names strict ports, and the shipped settings open one.

## Own writes in cluster mode

This was the rule of 0.3.0. [It missed writes](bugs/cluster-mode-misses-own-write.md), and is gone.

Waiting until all nodes in a map have applied what was acknowledged before it was asked for is not enough. A write sent by the
old map can be acknowledged after the new map has arrived. So reads are strict for 7 s after a map is asked for: the time
for which it may be given, plus the longest lag of the node that gives it, the longest write, and the longest staleness.

| which reads | |
| --- | --- |
| All, always: name strict ports in every map | a barrier for every read, and no help where there are no such ports. Not built |
| All, for those 7 s | built first (11fbd4a). A fleet that asks every 10 s is always strict, and so is every survivor just after a node dies |
| Of slots that ever had another owner | after one rolling restart that is all of them. Not built |
| **Of this node's slots, unless this connection has used them for 5 to 10 s and they have not moved for 20** | shipped. It needs the deal to go through the log, and 450 bytes a connection |

The second and the last were not timed against each other; a test counts which reads ask for a barrier.

A node's own slots were not enough. ioredis once missed its own write in the system test, as a node was replaced; twelve more runs did
not repeat it, so the cause is inferred. Two holes were found, and each has a test. A library resends to any node after a lost connection, and an
old map still names the address of a node that has restarted without a share. So other slots count too, if the connection follows the map or the node
has no share, and all count as moved when it gets one.

## Making clients move

node-redis asks for the map only after `MOVED`, which we never sent. A standalone client must never get one, and no library
marks its cluster-mode connections. A port of their own would break firewalls and addresses that users have. So a node goes by the keys: enough
different slots in a row, all its own, that chance is below 2^-40. CRC16 is linear, though, so keys that differ in two digits lie in one
given half of the slots once in 256 families; a share near a half therefore needs 128 different slots.

`MOVED` names the same node. A true redirect would let a library patch one slot with no map given, and so outside the strict
window. The first plan also had a loading node send it, but that node knows no deal, and the survivors' `MOVED` does the job.
Two hazards came from reading the libraries. node-redis resends a whole pipeline for one `MOVED`, so it answers only a read
that ends two batches without a write. redis-py 4.3 marks a node that redirects to itself as a replica, so it gets none.

Three nodes, 1,000 commands a second from each library at its defaults, one node killed 8 s before the end. One run of 0.2.0 and two of
this release for each fault, on cores that other work shared. A cell gives the commands that failed or hung, and when the last bad one was due.

| | node-redis 4.7 | node-redis 6 | ioredis 5 and 6 | GLIDE | own writes missed |
| --- | --- | --- | --- | --- | --- |
| stays dead, 0.2.0 | 2,541, never recovers | 2,111, 6.1 s | 0 | 0 | 4 |
| stays dead, now | 154 to 158, 0.46 s | 148 to 180, 0.4 to 1.6 s | 0 | 6 to 24, 0.46 s | 0 |
| back but not serving, 0.2.0 | 2,682, never | 2,672, never | 0 | 10 | 2 |
| back but not serving, now | 129 to 160, 0.47 s | 140 to 159, 0.42 s | 0 | 5 to 242, 6.8 s | 0 |

GLIDE's 242 were "Connection in recovery", which may follow from our `MOVED`: it got four or five from each node. On quiet cores
at 3,000 a second, four runs each, it failed 0 to 2 commands on 0.2.0 and 2 to 6 now. Single ioredis commands took over 100 ms up to 6 s after the kill
on the shared cores.

With each node about 55% busy on its own core with read-only scripts, and so the survivors over 80%, three runs: 130 to 165 commands failed, nearly all due in the
first half second, and p99 by half second was then 7 to 42 ms, against 5 to 16 before. On 0.2.0, 2,700 were never answered. It was not tried at 600,000 a
second on twelve machines.

`MOVED` needs a request to answer. The first test had a fixed set of players, and hung once all of them were waiting for the dead node:
node-redis 4 queues those for ever, and asks for a map on no other event. An application whose requests all wait that way is out of any server's reach.

## A slow node

Each node asks for a weight by how busy its loop is beside the others' median. Each has a home range and gives up or gains only
the difference, because dealing contiguous ranges afresh moves about half of all slots, and their cached keys, when one node dies.

The loop's sleep alone was the wrong measure. A node that shares its core waits for it while it still counts as asleep, and read
34% and 100% by turns. The kernel's count of runnable time mends that. Rising every 5 s then took such a node straight back to where it
had tipped over, so a weight near the last one that was too much now waits a minute.

One of three nodes shares its core with a spinning process; 2,400 commands a second from node-redis and ioredis. p99 of each 3 s, from 15 s to 45 s.
These runs came before the minute's wait.

| | its share | median p99 | worst |
| --- | --- | --- | --- |
| 0.2.0, two runs | 33% | 24 and 22 ms | 312 and 89 ms |
| now, two runs | 21 to 30% | 9 and 35 ms | 36 and 64 ms |

The machine's other work grew heavy during the last run. A wrong guess cost two runs: the share stopped at 24% for a weight that earns 16%, and the
controller was not at fault. The test client's `evalRo` in node-redis 4 did not route by key; with `sendCommand`, shares matched the weights.

## Adding up `DBSIZE`, `KEYS` and `SCAN`

A client that adds these up over all masters sees each key once a node. To answer with a share, a node has to know that it is being
added up, and it cannot. The first three rows are the bytes that each library wrote to its sockets; the others are from their source.

| library | what it adds up | a connection to one master, beside a standalone one |
| --- | --- | --- |
| ioredis 5.11 | whatever the program maps over `nodes('master')`. `cluster.dbsize()` asks one node | the same: `CLIENT SETINFO` twice, `INFO`, the command. One of them also sends `CLUSTER INFO`. The map is fetched on a connection of its own |
| node-redis 4.7 | whatever the program maps over `masters` | the same: `CLIENT SETINFO` twice, the command. The map comes on a connection that is then closed |
| redis-py 4.3 | `SCAN`. `DBSIZE` and `KEYS` go to one node unless told otherwise | the same: the command alone |
| go-redis 9 | `DBSize`, and `ForEachMaster` | each master is a standalone `Client`. `READONLY` is sent only with the option of that name |
| Lettuce | `dbsize` and `keys` | not compared |
| GLIDE | `DBSIZE` and `KEYS` | lacks `INFO REPLICATION`, but so does a standalone one in read-only mode |

So the first `DBSIZE` of a cluster-mode program and of a plain one are the same bytes on the same port, and need different answers.

| way round it | why not |
| --- | --- |
| Go by a connection's keys, as `MOVED` does | It takes dozens of keys on every connection of every pool. Until then a sum is anywhere from one to N times the truth. And ioredis sends `cluster.dbsize()` and one term of a sum as the same bytes on the same connection, so a program that asks one node, as 0.2.0's manual says to, would silently miss two keys in three |
| The first master answers for all, and the others with nothing | The same, and a client whose map lacks that master would see no keys at all |
| Go by the address that asked for the map | One machine runs both kinds of client |
| Name a port of its own in the map | The only exact mark. But firewalls, containers and `--advertise` that work today would send every cluster-mode client to a closed port |

A key that comes several times is within `SCAN`'s contract, and harmless to most users of `KEYS`; a key that is missing is neither. So
every node goes on answering for all keys.
