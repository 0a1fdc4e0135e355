# One node to a client

## The problem

Until 0.4.0 every port answered `CLUSTER SLOTS` with the slots dealt out over all nodes. Since every node holds every key, that gave wrong answers with no fault at all.
A scan over all masters saw each key three times. A tool that saw `cluster_enabled:1` changed modes. One request for the map made every read of the cluster strict.
Each move of a slot could part a `WATCH` from its `EXEC`. Five rounds of patches had each guessed at one more library, by its `LIB-NAME` or its keys.

Now the port alone says what a connection means, and a client is given one node: by a Sentinel, or by a map of one shard. That left three questions.

## Who is up?

All nodes must name the same node, another within 3 s of a death, and never one that has not answered since the request came: node-redis 5 hangs for good on a dead address.
redis-py asks for every new connection, and there may be 1,000 nodes.

| option | verdict |
| --- | --- |
| Every node answers a roll call, as for the old map | One log entry a node for each request. Not built |
| Heartbeats through the log | Traffic when nobody asks, and a request would wait for the next beat. Not built |
| Probe the named node directly, and log only verdicts | No log traffic for requests, but up to N² connections, a second path that can be cut apart from the first, and still a need for the log. Not built |
| **Probe the named node through the log, and pause between a node's notes** | Shipped: `server/liveness` |

A request waits for a barrier, and then for an answer to a probe that lies past it. A node sends at most one probe and one answer in 10 ms, or 0.2 ms for each member, so requests share them.
A node is down after six probes that were *applied* 250 ms apart. Counting probes and not time is what keeps an election from moving clients.

Three replicas and three nodes on four shared cores, directories in memory, one run each:

| | |
| --- | --- |
| notes a second: nobody asks; one subscriber | 0; 6 |
| notes a second at 338, 3,200 and 15,600 requests a second | 339, 358, 417 |
| a lone request for another node's address | 2.0 ms at the median |
| from a kill or a pause to `+switch-master`, 8 times, before the delay below was added | 1.35 to 1.72 s |
| the same when the log's leader goes at the same moment, 10 times, with that delay | 1.6 to 2.0 s |
| from `SIGTERM` to another name | 4 to 12 ms |
| clients moved by 5 kills and 5 pauses of the leader, and by 3 pauses and 3 restarts of all replicas | none seen; the longer outages close a sentinel's subscribers |

On the simulator, 10,000 requests in five waves cost 30 notes at 3 nodes, 1,000 at 100, and 5,253 at 1,000, where a wave took 240 ms.

At first only the named node was probed, so nodes that died together were found out in turn: another was named after 1.3, 2.6 and 3.8 s for one, two and three of seven.
A node's third unanswered probe now has all others probed as well, which makes that 1.3, 1.8 and 1.8 s, for one note from each node.

The price: a node that has just started does not know who was down before. If a member is dead, its first request waits 1.3 s.

## Replicas in the map, and MOVED

| tried | what real libraries did |
| --- | --- |
| No replicas | ioredis, GLIDE, go-redis and Jedis failed over by their seeds, and best of all. redis-py never did, since it replaces its seeds by the map's nodes, and GLIDE's scan hung |
| Two replicas, and never `MOVED`, since any node can serve (2134e024) | **Our wrong guess.** Once their master had gone, ioredis 5 and GLIDE sent each command to a random node: GLIDE for a minute, ioredis for good. 363 of 979 and 173 of 793 transactions ran apart from their watch, and ioredis's scans found no master |
| `MOVED` for every key, as a Valkey replica | ioredis 5 neither retries nor refreshes for a pipeline of several slots, so it would fail for good. Not built |
| `MOVED` only for `WATCH` and transactions | Leaves ioredis at random nodes, where its unawaited commands lose their order. Not built |
| **`MOVED` from a `WATCH`, a `MULTI` or a lone command on** | Shipped: `server/redirection`. No random sends were left |

A `MOVED` waits until the named node has answered. Otherwise ioredis spends its 16 redirections on a dead node before that is declared down.

It brought one new wrong answer. redis-py 7.4 moves only the one slot if it does not know the new node, and then scanned two masters for good, 39 to 60 times in a run. Listing nodes that are away as replicas would
have hurt every client that reads from replicas, and missed new nodes. So a node that has sent an address away refuses its `SCAN 0`, `KEYS` or `DBSIZE` once on a connection, with `CLUSTERDOWN`, at which redis-py fetches the whole map. Wrong scans fell to 0.
ioredis keeps its connection, and counted keys twice at about every second later return. So the refusal is now given anew after each time that the node was the master: 0 wrong scans in 20 returns.

Replicas also tripled `PUBSUB NUMSUB` for libraries that add it up over all nodes. A replica now counts 0, unless the connection dates from when it was the master and has been told nothing since.

Two nodes can see different addresses of one client, as when a container runs beside one of them. They could send it back and forth for ever, so a connection that still comes after 20 redirections and 3 s is served.

We first listed nodes of other zones when a zone had only one. Each of them names itself, so none would say `MOVED` to a library that sends at random. They are no longer listed, and redis-py in such a zone needs `dynamic_startup_nodes=False`.

## Telling subscribers

go-redis closes its connections at `+switch-master`, and resends what was unanswered. When a node returned, that doubled 4 pipelines in 10 returns and restarts, where Valkey's planned failover doubled none, since it pauses writes first.
Not announcing returns would leave a restarted node without Jedis's clients for good. So the news comes 150 to 250 ms late, and the old node holds that address's writes for half a second.

The delay at first made quick restarts worse, with 2 doubled pipelines in 8: the news of the stop came after the return. Overtaken news is now dropped, and 40 restarts doubled none.
Over 25 returns after a kill, go-redis doubled 3 pipelines without the hold and none with it. The kills themselves doubled 2 either way.

The hold made node-redis worse: 12 doubled pipelines in 10 returns and restarts, under load. It moved at `+slave`, but took seconds, by when the held writes had run. It does not listen to `+switch-master`, so without `+slave` it stays
on its live node. It then needs `+sdown` when that one dies, which a sentinel now publishes for former nodes too.

## Master names

A hash of the address puts all programs of one machine on one node. A name that carries a node's address would vanish from `SENTINEL MASTERS` with that node, and redis-py knows only what is listed there.
So `lockstep-N` prefers the Nth node of the zone, and 16 are always listed. Only the entry for `lockstep` waits for a fresh answer, or any death would hold up every redis-py.

## The upgrade

New nodes ignore the old notes, so a node of 0.4.0 takes them for away, and new nodes never name an old one. A note of 0.4.0 still makes reads strict while behaviour 3 is in force, so copies agree.
Seven libraries ran through a rolling upgrade in which each node's old address became its cluster port. No update was lost or unguarded, and redis-py's asyncio client doubled one pipeline. The longest waits were 10 s, against 8.6 s in a rolling restart of 0.4.0.
node-redis 5 kept an old map of several masters to the end, and that asyncio client had stuck workers, so the changelog says to restart such programs.
