# Leads that nobody has followed, and what held

Testers (all models) tried 0.5.0, and then the fixes for 0.6.0. This is what they left, so that the next can start here. Confirmed faults are in the [known issues](../docs/known-issues.md).
A lead comes from reading the code unless it says *seen*. Those marked *0.5.0* were noted on that release, and not looked at again.

## The log

- *Seen once:* a step of the round trip from 150 to 250 ms gave seconds of `CLUSTERDOWN`. At 380 ms a bounce would probably put a watched transaction in doubt.
- The state's time can be 50 ms past its entry's, and exports and `restore` by time compare the two.
- The simulator moves only serving nodes, to fresh addresses, and its orders give up no writes.
- A NAT may drop the idle link between two followers in silence. `rebuild` from an older program no longer raises the log's time. A tunnel on loopback that is down may pass for an ended node.
- A paused replica may renew an expired memento from buffered beats. An address may change hands between pre-vote and vote. `recover` takes any new seat at the last removed address as evidence.
- *Seen:* a sudden rise to a round trip of 0.3 s deposed the leader twice. With look-ups of 5 s, `status` and `backup` fail, and a full restart takes 39 s. Under a new leader with followers of 0.5.0, an outdated node of 0.4.0 kept joining and being dropped.
- A node whose volume is mounted again under another device number, or that goes back to 0.5.0, should wait to be admitted as after a reboot.

**Not tried:** `is_outvoted` with wrong clocks, a node's farewell across a real reboot, and a change of leader with many nodes of mixed releases.

**Held:** nine runs of 3 minutes of restarts, wipes, moves, removals, replica swaps, `recover` and `rebuild` under load, five of them beside older releases. 70 orders that gave up writes, with the absent members returning in any order. Parallel removals, also with a full log. 112 faults of one machine's clocks, and 3.1 million scripts with `TIME`. 516 bursts of faults with 134 recoveries and 517,000 writes. 182 damaged, missing or old files. 24 runs with all nodes away past the drop time, and returning one by one.

## Copies, disks and large jobs

- *Seen in simulation:* a node with a slow processor that replayed an overwrite of all its 22 MB passed a `--disk` of 48 MB by 130 KB, 95 s into `LongHistoryOnASmallDisk.KnownFaultItReplaysIfAllHasChanged`.
- *Seen* with the index 98% full (96 MB, 18 million keys) under overwrites: once a backup gave writers `TRYAGAIN`, and once an emptied node did not serve in 60 s. Audits may starve there, as `LOCKSTEP DIGEST` does.
- A `Brake` with no room at its start holds all writes while the copy moves. A full index gives it none.
- A restored node that is killed between a salvage and its first save may be refused by `Directory::examine`.
- No test pins behaviour 4's erasure of abandoned parts at another request's first part.
- Very slow replica disks, which may pass for hung.
- A node that has missed another's join drops that one's findings, so its audit can stay at one vote against one, and the nodes that see it outvoted do nothing. That came with [a copy that was taken back](bugs/given-up-copy-is-taken-back.md), which is fixed, but other forks may hide so too.
- *Seen:* a long read goes on after its client has closed. Meanwhile the same read with a write behind it got `TRYAGAIN` in 11 tries of 14.
- *Seen:* clients that do not read cut a bystander's writes to a third, probably by holding spared snapshots. A cold node that sent chains of scripts beside a hot one gave many `LOADING`s, on overloaded cores.
- *Seen:* four gaps in service of 2.0 to 2.4 s, where disk faults overlapped cuts.
- A node that is killed for memory names no operation to `--skip`. The test of uncharged memory leaves out scans of keys, the server's own commands and Lua's libraries.

**Not tried** on the fixes: failed syncs on a real disk, kills in the size check, scans on snapshots, and `ONCE` with its share full.

**Held:** 17 jobs with their work limits bisected beside 0.5.0 and 0.4.0. 142 trials of damage, old directories and kills in mid-copy. Following backups through lost replicas and upgrades. 9,483 writes with heavy jobs under 25 faults. On 0.5.0, 31,800 reads beside scripts that overflow to disk, and 41 odd Lua scripts. 1,640 operations with their work limits bisected, and 790,000 random commands with 62 fetches, beside 0.5.0 and 0.4.0. 11 faults of overflow files.

## Clients

- A watch whose `EXEC` was rejected keeps its keys while its pooled connection lives. Each new connection's first transaction on them waits 250 ms, and a much later restart makes it discard.
- Under behaviour 3, finished watches can push live ones out of the 8,192.
- A library that closes with a reset (`SO_LINGER` 0) leaves its last finished watch behind at every close.
- A stream group's readers may overstay their timeout without limit while their line is served.
- Waiters that try together can be served out of order, if the first takes several elements and a push lands between the others' tries.
- The prefixes `ONCE` and `STRICT` may clear `are_hidden` before their command is looked at, so that a pop behind a pushing script races the waiter's claim.
- ioredis with `failoverDetector` only half-closes at a sentinel's news, so it may get `NOTRUN` for the writes that are held as a node returns. *Seen once:* it doubled 23 writes at one of 36 clean stops, and at none of 29 on an earlier build.
- *0.5.0:* `INFO keyspace`, `FLUSHALL` and scripts that are sent to all masters have no guard against two masters.
- *0.5.0:* just after an outage of over 3 s, scripts may count no live subscribers.
- *0.5.0:* a blocking pop's first try does not check whether its client has hung up.
- *0.5.0:* `SentinelEvents` keeps and polls every numbered name that an address has asked for. `Delivery::close_all_concerned` closes pattern subscribers that nothing queued could match.
- *Seen:* a subscriber that sends no `PING` stays with a node that is cut off, and hears nothing until that ends. A close would move it, but in an outage of the log would lose it messages.
- *Seen on 0.5.0:* `BITFIELD ... OVERFLOW FAIL` that only lengthens a string sends no invalidation, as in Valkey.
- *Seen once each:* BullMQ ran 8 of 7,100 jobs twice under faults. For 2 s after a pause, a lightly loaded node said "overloaded", perhaps since `closable_at_` counts sweeps.
- *Seen:* after a node's pause of 3 s, the rest of a slow pipeline got `CLUSTERDOWN` and not `NOTRUN`. Two busy RQ workers died in short outages.

**Not tried:** growth of memory over a long run, keys that ioredis misses in a scan around a failover, hiredis, asyncio in cluster mode, go-redis at a clean stop between regions, and probes in a cluster of mixed releases between regions.

**Held:** 258,000 check-and-sets, scripts, resends and pops through both upgrades. Random connection commands on all ports, and a checker of caches, messages, groups and scans, under kills and pauses. On 0.5.0, 1.9 million pipelined commands against Valkey. 44,000 check-and-sets under 56 partitions. 52,000 pipelines under 35 faults. Celery and RQ through 50 rolling restarts.

These earlier sightings, which were never explained, **did not reproduce** on 0.5.0:

| looked for | tried |
| --- | --- |
| [a wrong answer in the benchmark, and an old inventory in its audit](fault-checks.md) | 3.75 million operations with 12 kills and pauses, and 813,000 reads verified. One machine, with none of the partitions and power losses that preceded the second |
| [pushes that redis-py's asyncio client doubled](bugs/redis-py-resends-after-a-new-map.md) | 7.4.0, shared by 16 to 64 tasks, with 48 pauses, on the cluster, Sentinel and strict ports: 322,000 pushes |
| [lost watched increments](bugs/watch-lost-at-a-new-deal.md) as nodes were added, and a missed own write | ioredis 5 and 6 in cluster mode, with 45 moves: 66,000 watched increments |

## Tools

- An export that is upgraded in the middle of a write asks for 0.5.0, which may be unable to follow an upgraded cluster.
- *Seen once or twice:* the Python wrapper raises `GaveUp` if a long read's node dies after 42 s, though other nodes serve, and for a `pipeline()` that only reads and takes 8 s.
- *Seen once:* `changes --memory 64mb` peaked at 117 MB, and took 87 s in place of 21, on a larger node's scripts. It also makes a checkpoint for each entry that restores a trimmed stream with pending entries.
- *0.5.0:* `import --follow` has 256 KB in flight, so between regions it takes under 2 MB/s.
- *0.5.0:* `redis-cli --functions-rdb` looks refused.
- *Seen once on 0.5.0:* `import --follow` left a stream with other delivery counts than the source's. 13,300 stream commands, compared one by one, did not show it again.
- *Seen on 0.5.0:* with short deadlines on fields, an import differed from a Valkey 9.1.0 primary in 5 keys, as did the replica that it read from. `replica lead` beside replicas of 0.4.0 tries for 15 s, and says only "closed the connection".
- *Seen:* `test_differential.py` with Valkey 9.1 as its reference fails the same 27 tests on both releases.

**Not tried:** power loss under a tool, old RDB encodings, the chart's probes, the chart under a kubelet or with a hung node, imports with short deadlines from real shards, and a node's `--skip` since its fixes.

**Held:** random commands and large effects exported to Valkey and to a standby under kills. Four failovers and failbacks. Resuming 0.5.0's export. An unrelated `--skip` before 30,000 random commands. On 0.5.0, interrupted backups, ten rotations of the secret on one machine, and 200,000 random commands beside 0.4.0. 313 kills, I/O errors and full disks under the tools. A real Valkey Cluster's shards, TLS, and 101 faults during `init` and `up`. 12 rolling upgrades with faults.
