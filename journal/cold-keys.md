# Cold keys without stalls

## The problem

One thread applies the log, in order, on every node. With 12 times more data than memory a tenth of the writes meet a
record that is on disk. Waiting for each in turn allows 2,000 writes a second on a 5 ms disk, and the goal is 50,000.
The reads have to overlap, and a script or a tree does not say beforehand which records it needs.

**Method.** The machine was shared, at load averages of 35 to 100, where the generator alone started operations 2 to 20 ms
late. So latencies here are *simulated time*, from `cold_bench`: the real machine, cache and commands over a store in
memory, 50,000 of `game`'s writes a second, a tenth to anyone, 5 ms a read, from a write's arrival at the machine to its
reply. They leave out processor time and the log. *Warm* is `--players 100000 --cache-mib 16`, in which the board of a
million does not fit; *from cold* is `--players 100000 --from-cold`, the 4 s after a restart.

## What a command does at a miss

| option | for | against |
| --- | --- | --- |
| throw, and run again when the record has come | command code never sees a wrong value | finds one miss a run: `MGET` of 1,000 cold keys is 1,000 waits and half a million lookups |
| a fiber, which sleeps at the miss | no work is repeated | also one miss at a time, and while it sleeps with half its writes made, nothing else may use the cache |
| **run on as if it were absent, then undo and run again** | one run finds every miss that does not depend on another | all command code must survive data that cannot exist |

The first was rejected by that arithmetic and never built. The third ships. Its price is paid in tests: random commands
run on an all-cold copy beside a hot one, and the fuzzers do the same. Running again is quadratic when each run finds
only one more record, so an operation that has waited 8 times, and spends over 200 units to find a miss, moves to a fiber.

### Scripts that do not run on

A cold key gives a script a null, and `n + redis.call('GET', k)` fails on a null. We thought that the fiber covered this,
and it does keep the work linear. But the reads are serial. A script that added up 100,000 cold keys, well under the work
limit, took **28 s** on real nodes, and all three lost their leases.

Now, in a second or later run, a command that misses is given the reply that a like command last had (the same name,
and the same start of the key). It has the right shape, be it a number, JSON or a hash, so the script goes on and asks for
its other keys. A fixed guess such as "0" was considered, and would not have got past `cjson.decode(v).gold`. A run may also
miss as many records as it found in memory, up to 32,768, where it had stopped at 4,096. The same script now takes 8 runs
and 0.6 s of apply. It still lost the lease: its 100,000 reads took 3 to 6 s on the shared disk, at load averages of 80 to 140.

A true chain, where each name is in the record before, cannot be overlapped at all. The work limit cannot count cold
reads, since they differ from node to node, so it does not protect the lease from either.

### Reading before logging

So a large write's reads were taken out of the log's order (0ad8f6c). No request says how much it will touch, and running
all dry would double their cost, so each kind of request may spend a fiftieth of the time on dry runs: a nightly job is
always tried, a frequent script is sampled. A write that proves large is announced through the log, every node reads
for it, and it is logged when they have. Reading only on its own node would have left the stall on all the others.

Such reads *trickle*: more are let out only while they come back about as quickly as the quickest. Sweeps read first too.
A script on 100,000 cold keys now holds up other clients only while it runs in memory, and no lease is lost.

A tighter trickle (0.5 ms of queueing allowed for 2, and at least 32 reads for 64) was tried and dropped. In the simulated
cluster with 50 ms disks, a bystander's write then waited 407 ms behind a mass expiry, where the test allows 100.

## What to read ahead

**Every queued operation run dry** came first (b44a666). It needs no knowledge of commands, and it doubled apply's
work, since on a busy node some operation is nearly always waiting.

**Named keys looked up, and only deep kinds run dry** (bd17a8d). A *kind* is a list of command names or scripts. It is
deep if it lately missed although its named keys were in memory. Each such miss earns as many dry runs as take the time of
a stall (adf11c0), so a fast disk gets few and a slow one many. On the warm mix 0.28 of plain writes are run dry; scripts
that declare nothing are all run dry.

### Dry runs that go astray

That passed from a warm cache and collapsed from a cold one: real nodes did 10,000 to 20,000 writes a second for the first
15 s. We suspected the depth of the board's tree. The cause was that a dry run is undone. Fifty queued increments of one
popular member were all scouted from its present score, while the real ones carried it through fifty other leaves, each a
stall of its own. A longer queue makes more dry runs wrong, which makes the queue longer. A script that pops a job and
opens it has the same fault, always.

A *rehearsal* (2418154) runs up to 256 queued operations like the stalled one in one transaction, each on top of the
last, and undoes them together. It is what a `MULTI` of them would do when cold, so commands needed no change. It is used
only when an operation that was already queued at one unforeseen stall causes the next.

| p99 in ms | warm, before | after | from cold, before | after |
| --- | --- | --- | --- | --- |
| plain | 15.5 | 13.5 | 8,827 | 21.2 |
| `MULTI` | 14.5 | 13.5 | 5,808 | 18.5 |
| scripts that declare no keys | 13.5 | 12.5 | 4,547 | 18.8 |
| `ONCE` | 67.2 | 14.5 | 3,559 | 19.5 |

`ONCE` was also changed not to look on disk for a chunk of replies that it is about to create. The test store's filter is
wrong for one absent key in 16, more often than the real one, so its row overstates that gain.

The simulator found the one bug: a rehearsal wrote over a cold chunk of replies, and a repeated number later in the same
rehearsal read past its end. No single operation could do both, so the `MULTI` argument did not cover it.

## Waiting in order, or going on

The other side was built: 10cfa6d, "Try letting apply go on while writes are queued on their cold keys", removed by the
next commit.

Which keys are cold differs between nodes, so the result must equal serial order exactly. That rules out the plain
versions. An *unread delta* cannot give the reply to `INCR`; and even `SET` needs the old record, to keep the count of
keys, the expiry index and the stored bytes ([state-machine.md](state-machine.md)). Nor is a one-key write known to
touch one key before it is read: it may find the key expired, or outgrow its record and take a page id.

So the rule was turned round. Cold writes stay queued on their keys, and run in log order. A later write *overtakes* them
if none is queued on its key and, when run, it touches only that record and nothing in the catalog; otherwise it is undone
and queued on its key too. A script, sweep or unknown command stops the overtaking.

| must equal serial order | how |
| --- | --- |
| reads | one of a key with a queued write takes a place in the log |
| `WATCH` | a read reports the version of the last overtaker |
| fingerprint | summed for each operation, and folded in log order |
| limit on stored bytes | no overtaking near it, or across a change of members |
| checkpoints, audits | overtaking stops until all is in order |
| barriers, leases | count only entries that are wholly applied |

It passed 60 seeds of the same-log test and 100 of the cluster simulator. Two things were left wrong: `LOCKSTEP DIGEST`
at a position still to come was not fenced, and the server takes a pipeline's replies to come in order, so an overtaken
write of the same connection would be answered `INDOUBT`.

| | in order | overtaking |
| --- | --- | --- |
| **5 ms disk, warm, simulated** | | |
| plain writes: p50, p99 in ms | 6.5, 13.5 | 0, 11.5 |
| `MULTI` | 6.5, 13.5 | 0, 10.0 |
| scripts | 6.5, 12.5 | 7.0, 12.5 |
| reads of the active players' keys that wait for the disk because of a queued write | none | 18% |
| **0.1 ms disk, 100,000 writes a second, simulated:** p50, p99 | 0.1, 0.1 | 0, 0.1 |
| **`game` on a real node,** 15,000 operations a second, a third writes, two runs each | | |
| time in apply for each client's write, µs | 14.6, 14.2 | 17.4, 16.2 |
| read p99; write p99 in ms (mostly the machine's noise) | 5.1, 8.0; 13, 17 | 23, 8.6; 33, 19 |

Three writes in four overtook, and the median fell to nothing. But a tenth of the writes are cold and need their own
read, so the p99 hardly moved. And a hot key that is written more often than once a disk read, once it has one write
queued, never gets free: each new write queues behind the last. The hottest keys are then the ones whose reads wait, which
breaks the limit of 1 ms. In order, a read simply sees the state of a moment earlier. **Apply stays in order.**

## Draining a cold queue

Timing every command family found `LPUSH` with `RPOP` on a long cold list at 31,000 a second, a thirtieth of Valkey, with the loop
fully busy and only 800 disk reads a second. A dry run cannot see which leaf the pops ahead of it will reach, so each leaf was a stall,
and each stall had the whole queue of operations scouted again. Three changes:

- A tree that loses a page at one end reads up to 64 pages inward. It is not charged as work, so it changes no outcome. Pages
  of one item are left out, since they may be huge; rehearsals cover those.
- A second pass of scouting skips kinds that have no credit.
- A dry run earns credit only if it starts a read. Pops that all waited for one leaf had renewed each other's: 2.6 million
  dry runs for 2 million pops. From cold, `cold_bench`'s plain writes went from 0.66 dry runs each to 0.43, at the same p99.

## Hot reads beside a slow disk

On a real node the writes met their limit once checkpoints were paced ([stalls.md](stalls.md)), but hot reads had a p99 of 1.0 to 1.7 ms
against a goal of 1. We blamed the length of apply's slices and of rehearsals, and shortening those did little. The cause was
*replies*. When a write needs two reads in a row, some 250 pile up behind it. Applying them takes under a millisecond, but sending their
replies takes longer, and a read's reply joins the back of that queue.

Plain writes, 14 s after a restart, one run each on the shared machine at load averages of 15 to 20:

| after a stall | read p99, ms | write p99 |
| --- | --- | --- |
| as it was | 3.2 | 16 |
| 16 writes a turn | 1.8 | 14 |
| 16 writes and then a pause of 0.3 ms | 2.2 | 16 |
| 4 writes a turn | 1.5 | 14 |
| 8 writes a turn, and the loop helps to send after 0.1 ms, not 0.5 | 0.7 | 13 |

A fixed count would starve apply when clients' turns are long ([overload.md](overload.md)). What ships charges each such reply 20 µs
against the slice, which grows with those turns. Closed loops of `game` did not change: 64, 66 and 68 thousand a second with it, and
62, 62 and 68 without. [The figures of 0.2.0](main-job.md#tiering-in-020) have the results.

Breakpoints confirmed that the same-log test reaches read-ahead, rehearsals, musters, the trickle and suspension. The cluster simulator
reaches those too, and the dry runs before logging and before sweeps.

## Names in the log

Musters failed in two ways. Frequent kinds were only sampled, and nothing in a pipeline was tried at all. And a chain cannot be run dry again and
again, so it was given up on and logged: 100,000 links stopped every node for 13 s.

Now nothing has to be guessed. Apply counts the records that a write meets, which is the same on all nodes once it is warm, and
[bounces](admission.md) one that meets too many. Its node surveys it, on a pinned version and asleep at each miss if need be, and logs what it met.
The preparer with its time shares, musters, and every other node's dry runs of large writes went. Windows of a scan are now shared among all
who scan: before, a muster's listings were not those that apply looked at, so it listed everything again.

At first the caller waited for a reading node for 2 s more than its own reading took, as musters had. But the caller is warm from its survey, and on a busy disk
100,000 reads took longer: the others met the chain cold after all, and lost their leases. A reader now says twice a second that it is still at it.

The sweep had a like fault. Two nodes could propose the same one, and the second then met 1,024 keys that nobody had read (405 ms with 50 ms disks). A sweep
now names the one before it, and is skipped if that is not the last.

### Lists for small writes lost

The plan was to survey every write and delete scouting's dry runs, depths and rehearsals. Both ways are in 1f2fc6a, switched by a variable.
One node of twelve on 2 cores in 256 MB, 200,000 players; a second node on one core takes the other eleven's writes. Three runs of 6 s each, in turn, on a
machine of their own, whose processors waited 3 to 14 s for their host in each round of 50.

| | 0.2.0 | scouting (ships) | lists for all |
| --- | --- | --- | --- |
| **5 ms disk, 50,000 trades a second, hot set jumping every 3 s** | | | |
| write p99, ms | 15.1, 13.4, 12.9 | 16.3, 12.3, 12.4 | 20.2, 25.6, 23.0 |
| cores of the measured node | 0.87, 0.77, 0.71 | 0.96, 0.97, 0.93 | 0.97, 1.00, 1.03 |
| cores of the node that takes most writes | 0.75, 0.89, 0.84 | 0.83, 0.89, 0.91 | 1.00, 1.00, 1.00 |
| **`game`, 30,000 a second on the node** | | | |
| µs of processor an operation | 40.9, 42.3, 38.8 | 47.7, 46.2, 45.2 | 47.4, 47.2, 50.4 |
| write p99, ms | 4.5, 4.4, 5.0 | 5.1, 8.6, 4.8 | 6.9, 8.3, 16.6 |

The second node is saturated by lists, which overstates their latency; on twelve equal nodes each would survey a twelfth. But the measured node, which does survey
only a twelfth, saved nothing. We had expected it to save one dry run in five writes. Our reading is that the time is in cache misses on the pages, which a dry run
only takes earlier, and which a list has to take too. A cold write also waits for two disks in a row. So lists are kept for writes that meet many records,
and small ones are scouted as before. The two builds differ from 0.2.0 in much else, client threads above all.

### Trades on a slow disk, again

`standin.py --cores 0-19 --one-of 12 --players 200000 --server-args '--read-delay-ms 5' -- --rate 4167 --warm-up 3 --seconds 6 --connections 1024 --write-share 1
--only trade_multi,trade_watch,trade_script --jump 3`, by turns with 0.2.0. The write p99 was 54, 16 and 28 ms, against its 22, 16 and 17. The first run of each followed the load, and in our third the
processors waited 15 s for their host. An hour's changes earlier, with 128 connections, it was 991 (after the load), 17 and 18.

This offers 50,000 but the generator left 81,000 to 92,000 unsent, so about 35,000 a second ran. That is the share of the second node's `WATCH` trades, which have few connections. The goal is not shown.

## Still short

- The 5 ms row needs 1.0 to 1.4 cores on a fast machine, over half of that in the kernel. On cores half as fast, `MULTI` and scripts
  fall behind, and so does the board of 40 million.
- Scripts that declare no keys cost over twice the processor time of plain writes in apply while the disk is slow.
- A sweep of 1,024 keys is one operation, and is run dry first. On slow cores that puts the read p99 at 6.7 ms during a mass expiry.
  Smaller sweeps would change what the state machine computes, and were not tried.
- `RANDOMKEY` in a script that may write must give every node the same key, so it lists cold keys afresh: 1,000 a second.
