# Real libraries, beside Valkey

## The problem

Five rounds of patches had each guessed at one more library, and nothing said whether a wrong result was ours or the library's. So the new
[ports](one-node-to-a-client.md) and the [guard for watches](watches-left-behind.md) were judged by one trial, `tests/libraries`, which runs the same
libraries through the same event on Lockstep and on Valkey 9.1. Its README defines the events and the columns.

Each check-and-set also appends its own id and value to a list. That tells a lost update from a vanished or a repeated one. The earlier measure,
confirmed increments less the counter, let one hide another.

Twelve libraries ran at once, at their defaults, on four cores that two trials shared. go-redis 9.24.1 and Jedis 5.2.0 were built from their sources, Jedis without its multi-cluster
classes. Jedis 8 needs packages that Debian lacks, and conda-forge's newest redis-py was 7.4. Lettuce and StackExchange.Redis were not run.

## The counts

Each row has five each of the clean restart, the crash and the closing of connections, and two pauses. Sentinel and cluster rows also have five kills and returns. There is one run of each.
Lockstep's are of d05c7217, and of eeba35ee for the plain and strict ports. Runs last longer where more libraries are stuck or the servers are slow to be whole, so compare faults by the event and not by the operation.

| way | server | swaps | unguarded | vanished | doubled swaps | pipelines | doubled pipelines | wrong scans | heard twice |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plain | Valkey | 25,442 | 60 | 0 | 3 | 49,097 | 8 | 0 | 1 |
| plain | Lockstep | 30,963 | 41 | 0 | 0 | 46,623 | 1 | 0 | 0 |
| strict | Lockstep | 26,773 | 0 | 0 | 1 | 60,038 | 2 | 0 | 0 |
| Sentinel | Valkey | 91,999 | 111 | 9,502 | 0 | 146,227 | 2 | 0 | 1 |
| Sentinel | Lockstep | 36,348 | 0 | 0 | 5 | 78,603 | 11 | 0 | 3 |
| cluster | Valkey | 90,641 | 208 | 46 | 0 | 185,593 | 6 | 1,212 | 2 |
| cluster | Lockstep | 22,669 | 0 | 0 | 0 | 80,181 | 20 | 661 | 5 |
| cluster | 0.4.0, no pauses | 69,938 | 8 | 0 | 0 | 130,393 | 29 | 8,646 | 3 |

- Valkey's vanished writes were confirmed by a paused primary that went on after it had been replaced.
- 0.4.0 ran in its own cluster mode, with the victim taken in turn. Its 8 unguarded swaps all came after closed connections, and its scans were wrong with no fault at all.
- 655 of our wrong scans are ioredis 5's, which has no master in its pool until it next writes, on Valkey too. The other 6 are ioredis 6's, against 2 on Valkey, and did not last.

By library, as Lockstep / Valkey. Times are the longest wait of any worker. "Stuck" means that one had not gone on some 11 s after a kill, or 30 s after a pause, subscribers aside.
The last column is one pause with timeouts of 3 s; without timeouts only Jedis and go-redis ever left a paused node of either server, and node-redis if its sentinel was elsewhere.

| Sentinel | unguarded | doubled | wrong scans | kill, s | clean restart, s | pause with timeouts, s |
| --- | --- | --- | --- | --- | --- | --- |
| ioredis-5 | 0 / 21 | 1 / 0 | 0 / 0 | 2.4 / 3.0 | 0.7 / 2.0 | 4.1 / 6.4 |
| ioredis-6 | 0 / 25 | 1 / 0 | 0 / 0 | 1.5 / 4.2 | 0.8 / 5.0 | 4.1 / 6.7 |
| node-redis-5 | 0 / 50 | 3 / 0 | 0 / 0 | 3.6 / 5.6 | 3.1 / 3.0 | 8.8 / 6.3 |
| node-redis-6 | 0 / 15 | 1 / 0 | 0 / 0 | 3.3 / 6.4 | 4.6 / 2.1 | 13.9 / 12.5 |
| redis-py-4.3 | 0 / 0 | 2 / 0 | 0 / 0 | 1.4 / 3.3 | 0.6 / 1.2 | 9.5 / 9.1 |
| redis-py-4.3-asyncio | 0 / 0 | 1 / 0 | 0 / 0 | 1.5 / 3.3 | 0.6 / 1.2 | 9.9 / 6.7 |
| redis-py-7.4 | 0 / 0 | 1 / 0 | 0 / 0 | stuck / stuck | 8.5 / 4.5 | 12.2 / 12.1 |
| redis-py-7.4-asyncio | 0 / 0 | 1 / 0 | 0 / 0 | stuck / stuck | 9.2 / 2.7 | 9.3 / 9.7 |
| go-redis-9 | 0 / 0 | 5 / 2 | 0 / 0 | 1.6 / 3.9 | 1.0 / 1.3 | 12.3 / 5.3 |
| jedis-5 | 0 / 0 | 0 / 0 | 0 / 0 | 2.2 / 3.1 | 0.8 / 1.5 | 6.1 / 6.3 |

| cluster | unguarded | doubled | wrong scans | kill, s | clean restart, s | pause with timeouts, s |
| --- | --- | --- | --- | --- | --- | --- |
| ioredis-5 | 0 / 66 | 0 / 0 | 655 / 1210 | 2.4 / 10.4 | 0.4 / 3.3 | 4.5 / 3.4 |
| ioredis-6 | 0 / 44 | 0 / 4 | 6 / 2 | 2.4 / 1.9 | 0.8 / 3.4 | 5.3 / 3.4 |
| node-redis-5 | 0 / 4 | 0 / 0 | 0 / 0 | stuck / stuck | 4.4 / 3.3 | stuck / stuck |
| node-redis-6 | 0 / 0 | 0 / 0 | 0 / 0 | 6.4 / 6.4 | 4.3 / 3.3 | 13.1 / 12.6 |
| node-redis-4 | 0 / 9 | 0 / 0 | 0 / 0 | stuck / stuck | 4.2 / 3.3 | stuck / stuck |
| glide-2 | 0 / 10 | 0 / 0 | 0 / 0 | 1.6 / 1.7 | 3.0 / 3.4 | stuck / stuck |
| redis-py-4.3 | 0 / 0 | 7 / 0 | 0 / 0 | stuck / stuck | 4.8 / 3.3 | stuck / stuck |
| redis-py-4.3-asyncio | 0 / 0 | 0 / 1 | 0 / 0 | 1.9 / 2.0 | 1.5 / 3.7 | 19.4 / 19.5 |
| redis-py-7.4 | 0 / 39 | 8 / 0 | 0 / 0 | 4.5 / 7.5 | 2.0 / 5.9 | 27.7 / 24.4 |
| redis-py-7.4-asyncio | 0 / 36 | 2 / 1 | 0 / 0 | stuck / stuck | 10.7 / 9.0 | stuck / stuck |
| go-redis-9 | 0 / 0 | 3 / 0 | 0 / 0 | 2.0 / 2.2 | 1.9 / 3.3 | 15.3 / 9.1 |
| jedis-5 | 0 / 0 | 0 / 0 | 0 / 0 | 10.2 / 10.0 | 1.4 / 3.3 | 13.0 / 12.2 |

Valkey was given every help: a primary counts as dead after 1.5 s in place of 15 or 30. A cluster of one shard cannot elect a replica at all, so the trial sends `CLUSTER FAILOVER TAKEOVER` then.

## Where we are worse

**Doubled writes: 36 against 8** in Sentinel and cluster mode. 29 of ours came at a kill, crash or pause, where a library resends a write whose reply was lost. The chance of that goes with how long a write is
under way, and this Valkey neither synced nor waited for a replica. With `appendfsync always`, and both on one real disk, 20 crashes under the plain port doubled 29 writes on Valkey and 39 on Lockstep. Only `ONCE` ends this.

The other 7 were redis-py 4.3's, in one run of clean restarts in cluster mode. Its errors show that a subscribed connection had got into its shared pool, and that replies were out of step. Twelve more restarts did not repeat it, nor did 13 of Valkey's.
It was traced later, by reading the library. Its `_execute_command` keeps `connection` from one try to the next, so a try that cannot connect closes and releases the last one again, which another thread may have by then.
That needs a command under way at the close, and the node still down 250 ms later: 40 quick restarts under twelve such drivers doubled none of 73,825 pipelines. With tight loops and the node down for 0.6 s, six restarts gave:

| server | library | connections released twice | pipelines | doubled |
| --- | --- | --- | --- | --- |
| Valkey | as it is | 106 | 12,326 | 27 |
| Lockstep | as it is | 8 | 18,768 | 2 |
| Lockstep | with that variable reset for each try | 0 | 19,142 | 0 |

**Some waits are longer,** by the tables: redis-py 7.4 and node-redis 6 at a clean restart under Sentinel, and go-redis at a pause. The first backs off at random on a sentinel that refuses connections, and the last picks its sentinel at random.
One run each cannot tell such chance from a real difference.

## What the trial found in our first versions

| version | what happened | then |
| --- | --- | --- |
| The cluster port never sent `MOVED` | GLIDE and ioredis 5 sent each command to a random node: 363 of 979 and 173 of 793 swaps were unguarded | 0 |
| `MOVED` to a node that was not in the client's map | redis-py 7.4 scanned two masters for good: 39 to 60 wrong scans a run | 0 |
| `+switch-master` when a node returned | go-redis closed its busy connections and resent: 4 doubled in 10 returns and restarts | 0, with writes held meanwhile |
| That hold, and `+slave` for node-redis | It switched more slowly than the hold lasted: 12 doubled in 10 | 0, without `+slave` |
| Replicas in the map counted subscribers | GLIDE's sum and ioredis's were 3 for one subscriber | 1 |
| A node that was cut off never closed a connection that had sent `WATCH` | ioredis and GLIDE stayed for the whole cut, and at times all threads of redis-py | They leave in 2 to 4 s |

The cuts were made with nftables in a network namespace, and have no run on Valkey beside them. No swap was unguarded and none vanished. In cluster mode, node-redis and redis-py's asyncio clients stayed with the node that was cut off.
In every mode, so did most subscribers.

## Wrong turns in the trial itself

- **Valkey's sentinels were first left alone,** and ours listed in any order. A node's Sentinel port dies with the node, so that flattered both. With the first sentinel failing too, redis-py 7.4 takes 17 to 20 s
  on either server, because it retries that sentinel for each new connection. With `"retry": None` it took 1.5 s, and the clients' page now advises that.
- **A second pause in one run is unfair to Valkey.** No library failed over in it, probably because a sentinel that has been paused is in tilt mode for 30 s. Hence one pause for the last column.
- **node-redis's Sentinel client seemed twelve times as slow as the others.** Its `use()` builds a class at each call. The driver keeps one lease.
- **GLIDE's scan and ioredis's commands each hung once on Lockstep,** and looked like our faults. Aimed runs hung them on Valkey too: all 6 scanners at a closed connection, and 4 workers of ioredis in 25 crashes.
- **Celery outlived 0.4.0's rolling restart at first.** Its subscription for remote control was closed first, so it never read the `TRYAGAIN`. With that turned off, Celery 5.2 dies on 0.4.0, as RQ does.
- **A million single `ZADD`s also passed on 0.4.0.** A thousand of 1,000 members each lost 827.

## Does anything of ours widen the window?

A library doubles a write if the server dies after the write is sure to take effect, and before its reply has left. We measured that window by itself: 40 clients at about 1,250 writes a second, 60 kills, one busy disk, one run each.
The window is the writes that ran unanswered, for each kill, divided by the rate. This was before writes took three hops.

| server | ran unanswered | window, ms | a write's mean time, ms |
| --- | --- | --- | --- |
| Valkey, `appendfsync everysec` | 0 | 0.0 | 0.3 |
| Valkey, `appendfsync always` | 91 | 1.2 | 1.9 |
| Lockstep | 159 | 2.2 | 2.9 |

Where a write is synced, the window is its time less 0.7 ms on both servers. So we add nothing but the replication, and only faster writes, or `ONCE`, narrow it.

## The matching Valkey

That comparison was not of the matching event. A lone Valkey has no failover, and loses everything with its machine. The Valkey that keeps our promise has replicas, syncs each write, and is asked `WAITAOF 1 1` after it.

`tests/libraries/unanswered.py` ran all five side by side on three cores of a busy machine: 40 clients at 1,250 writes a second, a RAM disk with 1 ms added to each sync, and three runs of 150 kills. With replicas, the most advanced one was taken as the successor.

| server | done but unconfirmed, in each run | confirmed but lost | a write's median, ms |
| --- | --- | --- | --- |
| Lockstep | 369, 397, 362 | 0, 0, 0 | 2.3 to 2.4 |
| Valkey with two replicas, `appendfsync always` and `WAITAOF` | 840, 776, 1,143 | 0, 0, 0 | 6.2 to 8.0 |
| the same without `WAITAOF` | 3, 3, 1 | 2, 3, 16 | 2.0 to 2.3 |
| the same with `appendfsync everysec` | 10, 16, 9 | 0, 0, 0 | 0.2 to 0.3 |
| a lone Valkey, `appendfsync always`, restarted | 215, 230, 238 | 0, 0, 0 | 1.9 |

So we leave under half as many writes in doubt as the matching Valkey, and far more than one that does not wait. That one sends a write to its replicas together with the reply, so its window is microseconds wide, and can lie on the side of loss.
Over loopback, and with only a process killed, it seldom does.

The count for `WAITAOF` holds for a program that repeats whatever was not confirmed, as redis-py does with a pipeline. The write's own reply comes earlier. A library that resends only unanswered commands would repeat just the `WAITAOF`, which on a new connection confirms nothing.

**No server can close the window.** The other nodes must have a write before its reply leaves, and cannot know whether it did leave. And a resent `INCR` has the same bytes as the program's next one.

| idea | why not |
| --- | --- |
| Answer a repeat of a dead node's last writes from that address with the first reply | A program that had its reply, and sends the same `INCR` again, would lose that one in silence |
| Log which replies TCP has delivered, and do so only for the rest | That news is a round late too. It moves the window from doubled writes to lost ones, and widens it by the delay of the acknowledgement |
| Answer such a repeat with `INDOUBT` | Nothing is silent then, but new writes are dropped. We do it only for a watched transaction, whose program begins again anyway |
| Let a write count only once its reply has been delivered | Confirmed writes would be lost, as on the Valkey that does not wait |

Only the client can tell a resend, and `ONCE` is how it does.
