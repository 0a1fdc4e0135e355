# Where the time goes

The main job on 0.6.0 (cd7822db), before the work on the plain path and the tail.
**This is one node of twelve on one machine,** not a cluster: a virtual machine with 32 AMD EPYC cores that ran nothing else.
The node is from `make build`. It has 2 cores, 256 MB over 3 GB and the disk to itself, and applies the writes of eleven more nodes but relays no log.
Clients are on loopback and sleep between requests. Each sync of the log takes 2 ms longer.
**Each figure is of one run,** and the last two sections are of development builds of 0.7.0. [The closing figures](closing-figures.md) came after them. No reply was wrong; one player in 20 was read back after Lockstep's runs.

```sh
tools/headline.py --dir DIR --cores 0-31 twelve --rows p50 --seconds 600 --explain
tools/headline.py --dir DIR --cores 0-31 twelve --rows p40+,m60+ --warm-up 40 --step 10 --seconds 60 --explain
tools/headline.py --dir DIR --cores 0-31 twelve --rows p50 --warm-up 40 --seconds 40 --classes --profile 6
```

## The time, beside the limit

We took the limit from a prototype, which is not in this repository. It does a node's physical work (sockets, a feed of writes, a bounded cache, direct reads, checkpoints and merges) with none of its guarantees.
It ran on the same cores and disk, in the same cgroup and sitting. That makes the limit a rate known to be possible, and not a proven bound. Its load comes from a simpler generator of its own.

| system | clients | thousands a second | for | read, write p99, ms | seconds that missed | cores | µs an operation |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Lockstep | pooled | 50: **misses** | 600 s | **65, 81**; at p99.9 **221, 266** | **259** | 1.85 | 37.0 |
| | pooled | 46.6, the highest that held | 60 s | 3.5, 11 | 11 | 1.73 | 37.0 |
| | multiplexed | 84.8, the highest that held | 60 s | 18, 20 | 11 | 1.65 | 19.5 |
| the prototype | pooled | 50 | 45 s | 0.34, 5.3 | 0 | 1.22 | 24.4 |
| | pooled | 75 | 45 s | 0.34, 5.4 | 0 | 1.43 | 19.1 |
| | pooled | 100 | 45 s | 3.1, 11 | 4, by reads | 1.71 | 17.1 |
| Valkey 9.1, alone, in memory, unsaved¹ | pooled | 50 | 15 s | 4.4, 4.5 | 3 | 0.92 | 18.4 |
| | pooled | 60: **misses** | 15 s | **42, 43** | 6 | 0.95 | 15.9 |
| | multiplexed | 150 | 15 s | 1.5, 1.5 | 0 | 0.91 | 6.1 |
| | multiplexed | 250: **misses** | 15 s | **299, 303** | 12 | 1.00 | 4.0 |

¹ From a second sitting, with three generator threads. In the first it had ten, missed at 50 (25 and 27 ms) and held only 25. But the machine's cores then waited 229 s for the host's in a run of 401 s, against 23 s in Lockstep's ten minutes.

So the ten minutes' 30 million operations need 300 s at the prototype's rate, and we need 644 s at the highest rate that holds: **2.1 times the limit,** or more, since that rate was held for only a minute.
The searches missed twice each at 54 pooled and at 89 multiplexed. Pooled, 52 held for 10 s and missed over 60.

## After the plain path and edits in place

c929b6b9 beside 0.6.0, in a later sitting. A range is of three runs; [the plain path](plain-path.md#what-the-clock-shows) has the method and each run. The other sections, but for the last two, are of 0.6.0.

| program | clients | thousands a second | for | read; write p99, ms | seconds that missed | cores | µs an operation |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | pooled | 43.9 to 48.7, the highest that held | 30 s | 2.5 to 4.7; 9.2 to 16 | 2 to 7 | 1.75 to 1.83 | 36.0 to 40.7 |
| c929b6b9 | | 43.9 to 48.7, the highest that held | 30 s | 1.8 to 2.8; 7.3 to 10 | 0 to 3 | 1.64 to 1.78 | 36.3 to 37.4 |
| 0.6.0 | pooled | 50: held once | 30 s | 4.5 to 557; 14 to 721 | 6 to 16 | 1.78 to 1.91 | 35.6 to 38.0 |
| c929b6b9 | | 50: held twice | 30 s | 3.1 to 24; 10 to 60 | 3 to 11 | 1.83 to 1.87 | 36.6 to 37.5 |
| c929b6b9, one run | | 50: **misses** | 394 s | **5.5**; 15. At p99.9 39; 52 | 65 | 1.79 | 35.9 |
| 0.6.0 | multiplexed | 85: held once | 15 s | 19 to 58; 20 to 60 | 3 to 6 | 1.71 to 1.72 | 20.1 to 20.2 |
| c929b6b9 | | 85: held each time | 15 s | 9.9 to 16; 11 to 17 | 0 to 5 | 1.60 to 1.68 | 18.9 to 19.8 |
| 0.6.0 | multiplexed | 100: **misses** | 15 s | 29 to 541; 31 to 590 | 6 to 15 | 1.75 to 1.83 | 17.4 to 18.2 |
| c929b6b9 | | 100: **misses** | 15 s | 76 to 143; 78 to 160 | 8 to 15 | 1.74 to 1.85 | 17.4 to 18.4 |

So the highest pooled rate has not moved, and nor has the distance to the limit.

**The long run** (`--rows p50 --warm-up 25 --seconds 394 --explain`) was to take ten minutes, but the machine's time ran out. It missed in 16% of its seconds, where 0.6.0's had missed in 43%.
We claim no gain from that: each is one run, and they are of different sittings. Its misses by minute were 29, 6, 4, 4, 8 and 8, and 6 in the last 34 s. We think that the warm-up was too short.

| seconds with | missed | share |
| --- | --- | --- |
| under 1.8 cores used; 1.8 to 1.9; more | 11 of 196; 35 of 151; 19 of 47 | 6%; 23%; 40% |
| a checkpoint, and with it an audit; none | 19 of 39; 46 of 355 | **49%**; 13% |
| a merge; none | 63 of 294; 2 of 100 | 21%; **2%** |
| under 10 MB written; 10 to 25; 25 to 50; more | 0 of 47; 4 of 83; 45 of 233; 16 of 31 | 0%; 5%; 19%; **52%** |
| no checkpoint, spill, merge, slow disk or steal | 0 of 21 | 0% |

The worst second had a read p99 of 115 ms, with a checkpoint, a merge and 50 MB written. In 22 of the 65, only the reads missed.

**A profile** of 3 s comes from a run of its own (`--rows p50 --warm-up 25 --seconds 8 --profile 8`). That run was behind: it missed in 5 seconds, with p99s of 299 and 315 ms, at 38.6 µs an operation.

| µs an operation | 0.6.0, in the first sitting | c929b6b9 |
| --- | --- | --- |
| sending and receiving | 15.2 | 18.3 |
| our own code on the serving threads | 12.7 | 12.4 |
| of which the cache; copying and allocating; apply; commands; requests; the loop and the log | 4.6; 2.2; 2.0; 1.6; 1.4; 0.9 | 4.0; 2.1; 1.8; 1.8; 1.7; 1.0 |
| cold reads | 4.0 | 4.0 |
| checkpoints, merges and audits | 2.7 | 1.9 |
| the scheduler, and the rest of the kernel | 2.1 | 2.0 |

Sending is 60% of the client thread and 29% of the loop. We have no profile of 0.6.0 from this sitting, so we cannot say whether the machine or the program made it dearer.
The kernel's `_raw_spin_unlock_irqrestore` has 17% of all samples. We take that for waking the sleeping clients, but did not look at its callers; the row `s50` would show it.
Our largest are `LiveSnapshot::open` with 3.0%, `SharedSnapshot::open` 1.8%, `store::locate` 1.5%, `Connection::go_on` 1.4% and `store::pass_filters` 1.2%.

By our reading, the next things to try are pacing merges and checkpoints, since 63 of the 65 missed seconds had a merge, and then the cost of sending. Halving all our own code would save a sixth.

## Typical and slowest

At 50,000 pooled, in ms. All reads and all writes are of the ten minutes, and the classes of a run of 40 s, which missed in 21.

| class | median | p99 | class | median | p99 |
| --- | --- | --- | --- | --- | --- |
| **all reads** | 0.50 | 65 | **all writes** | 5.1 | 81 |
| `get_session` | 0.44 | 56 | `set_session` | 5.1 | 81 |
| `hget` | 0.48 | 54 | `add_xp` | 5.1 | 84 |
| `hmget` | 0.44 | 53 | `set_item` | 5.1 | 78 |
| `get_profile` | 0.45 | 55 | `add_wallet` | 5.1 | 86 |
| `get_inventory` | 0.49 | 53 | `add_counter` | 5.1 | 68 |
| `get_wallet` | 0.45 | 55 | `add_score` | 5.1 | 82 |
| `get_counter` | 0.36 | 56 | `add_guild_score` | 5.1 | 72 |
| `get_save` | 0.58 | 54 | `set_save` | 5.1 | 79 |
| `get_inbox` | 0.50 | 56 | `push_message` | 5.1 | 83 |
| `is_friend` | 0.50 | 57 | `change_friend` | 5.1 | 80 |
| `get_friends` | 0.51 | 53 | `trade_multi` | 5.1 | 94 |
| `friend_sessions` | 0.77 | 51 | `trade_watch` | 5.7 | 88 |
| `score`, `rank` | 0.37 | 51, 50 | `trade_script` | 5.1 | 82 |
| `top_page`, `deep_page` | 0.37 | 57, 54 | | | |
| `guild_page` | 0.43 | 50 | | | |

A counter, which is always in memory, has the same p99 as a saved game, which often is not. So the slowest requests waited in a queue that all share, and not for their own work.

## Computing, sending, disk and waiting

The parts come from 3 s of `perf` in the run of 40 s, which took 36.7 µs an operation. Inlined code counts for its caller.

| part | µs an operation | of the two cores |
| --- | --- | --- |
| **sending** and receiving, in the kernel, with waking the client | 15.2 | 38% |
| **computing:** our own code on the serving threads | 12.7 | 32% |
| of which the cache; copying and allocating; apply; commands; requests; the loop and the log | 4.6; 2.2; 2.0; 1.6; 1.4; 0.9 | |
| **disk:** cold reads, in the kernel and the store | 4.0 | 10% |
| checkpoints, merges and audits | 2.7 | 7% |
| the scheduler, and the rest of the kernel | 2.1 | 5% |
| **waiting:** idle | 3.3 | 8% |

Over the ten minutes the loop ran for 87% of the time and waited for a core for 5%; the client thread for 89% and 4%. Apply waited for the disk for about 30% of the time, while the loop did other work.
The node made 0.29 disk reads an operation, of 0.20 ms each at the device, and wrote 28 MB/s. Sending alone is 56% of the client thread and 23% of the loop.

## Why the slowest were slowest

Each of the 600 seconds, by what happened in it. A second misses if its read p99 is over 5 ms or its write p99 over 20; those are rounded up by as much as 12%.

| seconds with | missed | share | mean disk read, ms |
| --- | --- | --- | --- |
| any | 259 of 600 | 43% | 0.20 |
| under 1.8 cores used | 15 of 150 | 10% | 0.18 |
| 1.8 to 1.9 | 107 of 270 | 40% | 0.19 |
| 1.9 or more | 137 of 180 | **76%** | 0.22 |
| a checkpoint, and with it an audit | 48 of 60 | **80%** | |
| no checkpoint | 211 of 540 | 39% | |
| a spill, and no checkpoint | 204 of 493 | 41% | |
| a merge | 214 of 424 | 50% | |
| no merge | 45 of 176 | 26% | |
| under 10 MB written to the disk | 11 of 88 | 13% | 0.17 |
| 10 to 25 | 56 of 147 | 38% | 0.18 |
| 25 to 50 | 152 of 315 | 48% | 0.20 |
| 50 or more | 40 of 50 | **80%** | 0.25 to 0.49 |
| disk reads 1.5 times as slow as usual | 20 of 20 | **100%** | |
| over 2% of the node's cores taken by the host | 3 of 3 | 100% | |
| no checkpoint, spill, merge, slow disk or steal | 1 of 25 | 4% | |

The misses by minute were 34, 37, 11, 33, 42, 25, 14, 15, 20 and 28. In 88 of them only the reads missed.

| the worst seconds | read p99, ms | cores | disk read, ms | MB written | also |
| --- | --- | --- | --- | --- | --- |
| 227, 228, 229 | 360, 459, 360 | 1.93 to 1.99 | 0.44, 0.39, 0.25 | 46 to 55 | a merge and spills; the host took up to 2% |
| 534, 535 | 492, 590 | 2.00, 1.91 | 0.22, 0.18 | 39, 16 | apply waited for 49% of the first; no steal |

Writes had the same p99 as reads in all five, and none had a checkpoint.

These are correlations, and a backlog itself keeps the cores full. Our reading of them:

- **First, there is no processor time to spare.** Seconds that held used 1.81 cores, and those that missed 1.90. The background rose only from 0.06 to 0.09 of a core, but the serving threads' wait for a core doubled, from 3% to 6%.
  With a tenth of a core or two idle, a backlog of 100 ms takes a second or more to clear.
- **Background work sets most misses off,** since only 1 in 25 seconds without any missed. A checkpoint doubles the chance, but checkpoints hold under a fifth of the misses. Spills and merges hold the rest, and the deepest.
- **The disk is second.** A slow disk always meant a miss, but in only 20 of the 259. We had expected most misses to have slow disk reads and idle cores. The prototype writes as much (30 MB/s at 50,000) and misses nothing.
- **Multiplexed, the cores are not full** in the seconds that miss (1.72), and the disk is only a little slower (0.29 against 0.25 ms). Five of the nine seconds with a checkpoint missed, and six of the 51 others. Samples a second apart do not show what stalls there.

So a request needs to cost less before pacing the background can end the tail. Then come checkpoints, and the bursts of 50 MB/s and more.

## Counts

From `tools/counts.py`, on a development build at the start of 0.7.0, with one request a turn. The kernel, the event loop's own code and the background are left out.

| request | instructions | misses of a 32 KB code cache | allocations | clock reads |
| --- | --- | --- | --- | --- |
| hot `GET` | 5,900 | 560 | 0 | 7 |
| hot `HGETALL` | 10,200 | 600 | 0 | 9 |
| cold `GET` | 21,600 | 1,450 | 4 | 13 |
| own `SET` | 58,600 | 2,790 | 31 | 46 |
| another node's write, of the game's mix | 24,700 | 1,560 | 11 | 19 |
| its `SET`; `HINCRBY`; `ZINCRBY` on 100,000 members | 19,600; 18,200; 41,300 | 1,500; 1,460; 1,700 | 12; 9; 15 | 19 |

A whole process under callgrind had given 8,000 for the `GET`, with its event loop and audits, and 21,000 for the write. It had shown only 235 and 540 misses.
We think that here the other processes' code empties the simulated cache between turns, as the kernel's does on a real core, but did not check. Compare misses only with this tool's own.

## The instruments, and our mistakes with them

- **Counting in one thread.** We did not use a real process under callgrind, which runs so slowly that timers and audits weigh too much, nor the simulator, whose random delays would be counted inside each turn.
- **Our first counts left out publishing.** A node copies what it changes only while a client thread reads, so with writes alone another node's `SET` took 16,200 instructions, not 19,600. The rig now sends an uncounted read before each batch.
- **Our first cold reads were mostly hot:** 0.22 disk reads each, in a cache of 36 MB over 60. The table now prints disk reads, and the cache is smaller.
- **We suspected the ten generator threads** of making sends dear. With three, four and ten, a node from `make quick-build` took 37.8, 38.1 and 39.4 µs at 50,000, and missed each time. So they explain about 4% at most.
- **The host still spoils runs.** Two more runs of that series lost 15 and 16% of the node's cores, served only 30,000 a second, and failed over half a million operations each. Distrust a line whose `steal` is over 1%, as that of four threads was (1.1%).
  It covers only the node's cores: Valkey's first run showed at most 0.3%.

## After the speed work of 0.7.0

**Ten minutes at 50,000 pooled now hold, with 2 seconds missed where the goal allows 6.** 57,000 held for a minute but not for ten. That is below the 60,000 to 78,000 of [the plan](towards-the-prototype.md), and 1.75 times short of the prototype's 100,000.
**A busy host still breaks the limits at 50,000.**

*Old* is cd7822db (0.6.0) and *new* is 62eba5e0, each from its own `make build` and with its own data. They ran in one sitting under the new program's generator, set up as at the top of this page.
`lscpu` says only "AMD EPYC": 32 cores of one thread, and 32 MiB of L3. Each row restarted the members, drew a new seed and read back one player in 20.
No reply was wrong, no operation failed, the generator kept up, and the node never used over 236 MB.

```sh
twelve="tools/headline.py --binary PROGRAM --generator NEW --dir DIR --cores 0-31 twelve --verify-sample 20"
$twelve --rows p30 --warm-up 55 --seconds 5     # loads; thrown away
$twelve --rows p50 --warm-up 40 --seconds 60    # and each other row of 60 s
$twelve --rows p50 --warm-up 40 --seconds 600 --explain    # and p57
$twelve --rows m150 --warm-up 40 --seconds 30 --node-cores 8    # and m175
$twelve --rows p57 --warm-up 40 --seconds 8 --profile 45
```

Every run after the loads is below, in order. `p` is pooled and `m` multiplexed, in thousands a second. Latencies are read/write, in ms.

| run | program | row | for | limits | seconds that missed | median | p99 | p99.9 | cores | µs an operation | disk read, ms | MB/s written | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | old | p50 | 60 s | held | 6 | 0.351/4.61 | 3.13/11.5 | 10.8/20.7 | 1.80 | 35.9 | 0.17 | 22 | 0.0% |
| 2 | new | p50 | 60 s | held | 1 | 0.249/4.16 | 1.66/6.33 | 3.17/10.9 | 1.70 | 34.0 | 0.17 | 19 | 0.0% |
| 3 | old | p50 | 60 s | held | 5 | 0.303/4.48 | 2.78/10.1 | 6.72/15.6 | 1.76 | 35.1 | 0.16 | 28 | 0.0% |
| 4 | new | p50 | 60 s | held | 0 | 0.271/4.22 | 1.76/6.91 | 3.01/11 | 1.74 | 34.8 | 0.17 | 23 | 0.0% |
| 5¹ | old | p50 | 60 s | **missed** | 15 | 0.363/4.67 | 170/190 | 242/252 | 1.78 | 35.5 | 0.26 | 23 | 0.6% |
| 6¹ | new | p50 | 60 s | **missed** | 22 | 0.383/4.86 | 13.6/28.2 | 54.8/68.6 | 1.76 | 35.2 | 0.27 | 34 | **2.2%** |
| 7¹ | new | p60 | 60 s | **missed** | 36 | 0.839/6.97 | 274/303 | 414/430 | 1.86 | 31.0 | 0.33 | 35 | **2.1%** |
| 8¹ | new | p54 | 60 s | held | 6 | 0.275/4.29 | 3.26/12.9 | 13.1/23.8 | 1.75 | 32.4 | 0.19 | 21 | 0.3% |
| 9¹ | new | p57 | 60 s | held | 1 | 0.303/4.35 | 2.08/8.7 | 4.16/14.6 | 1.81 | 31.8 | 0.19 | 36 | 0.0% |
| 10 | new | p50 | 600 s | held | 2 | 0.245/4.16 | 1.66/6.59 | 2.81/10.6 | 1.70 | 34.1 | 0.17 | 25 | 0.0% |
| 11 | new | m100 | 60 s | held | 5 | 4.54/5.5 | 11.8/12.8 | 30.7/31.7 | 1.64 | 16.4 | 0.29 | 56 | 0.0% |
| 12 | old | m100 | 60 s | **missed** | 32 | 5.31/6.21 | 51.7/53.2 | 76.8/78.8 | 1.75 | 17.5 | 0.29 | 59 | 0.0% |
| 13 | new | m110 | 60 s | **missed** | 29 | 5.76/6.59 | 30.2/31.5 | 61.4/63 | 1.77 | 16.1 | 0.33 | 51 | 0.0% |
| 14 | new | m150, 8 cores | 30 s | held | 5 | 4.86/5.5 | 17.9/18.9 | 35.8/36.4 | 3.86 | 25.7 | 0.30 | 105 | 0.0% |
| 15 | new | m175, 8 cores | 30 s | **missed** | 10 | 5.63/6.27 | 35.8/36.9 | 92.2/94.2 | 4.24 | 24.2 | 0.38 | 97 | 0.0% |
| 16 | new | p57, profiled | 8 s | **missed** | 4 | 0.439/4.8 | 66.6/78.8 | 103/112 | 1.85 | 32.5 | 0.23 | 38 | 0.0% |
| 17¹ | new | p57 | 600 s | **missed** | 82 | 0.327/4.48 | 1589/2425 | 5308/5702 | 1.81 | 31.8 | 0.21 | 30 | 0.4% |
| 18 | new | m105 | 60 s | **missed** | 23 | 5.05/6.01 | 32.3/33.8 | 63/64 | 1.72 | 16.3 | 0.31 | 56 | 0.0% |
| 19¹ | new | p59 | 60 s | **missed** | 44 | 0.887/6.08 | 479/549 | 942/950 | 1.94 | 32.8 | 0.28 | 36 | 0.3% |

¹ The host was busy. The machine's cores waited for it for 91 s in run 5, 103 in run 6, 216 in runs 7 to 9 together, 159 in run 17 and 21 in run 19. In no other did they wait over 6 s.
So we distrust runs 6 and 7, whose steal is over 1%, and also 5 and 17. We kept them, and had no time to repeat them.

- **At 50,000 pooled the gain is in the tail.** In the quiet pairs (runs 1 to 4), read p99 fell from 2.8 to 3.1 ms to 1.7 to 1.8, write p99 from 10 to 12 ms to 6.3 to 6.9, and missed seconds from 5 and 6 to 0 and 1. That is two pairs; in the third, both programs missed.
- **We claim no gain in processor time there.** The new program took 34.0 to 35.2 µs and the old 35.1 to 35.9, so the ranges touch. Each pair favours the new, by 1 to 5%.
- **The old program did better here than in earlier sittings,** where it held 50,000 once in three. So its 259 missed seconds of 600 against the new one's 2 overstate the gain. We ran it neither for ten minutes nor above 50,000, so its highest rate in this sitting is unknown.
- **The pooled edge is about 57,000 for a minute.** 59,000 missed with 1.94 cores in use. The run at 60,000 was spoiled.
- **Multiplexed, 100,000 held and 105,000 did not.** The old program missed at 100,000, as in all three earlier runs. The new one's 16.4 µs are below the old one's 17.4 to 18.2 of both sittings. It is one run.
- **Eight cores hold only half as much again as two,** with under four of them in use. We did not run the old program on eight.

### The two runs of ten minutes

| seconds with | missed at 50,000 | missed at 57,000 |
| --- | --- | --- |
| any | 2 of 600 | 82 of 600 |
| a checkpoint | 0 of 60 | 21 of 60 |
| a spill, and no checkpoint | 1 of 437 | 56 of 496 |
| a merge | 2 of 461 | 72 of 487 |
| 50 MB or more written | 0 of 8 | 7 of 25 |
| under 1.8 cores used; 1.8 to 1.9; more | 2 of 537; 0 of 62; 0 of 1 | 14 of 252; 36 of 273; 32 of 75 |
| disk reads 1.5 times as slow as usual | there were none | 36 of 36 |
| over 2% of the node's cores taken by the host | there were none | 29 of 29 |
| no checkpoint, spill, merge, slow disk or steal | 0 of 39 | 1 of 18 |

At 50,000 the two missed seconds had p99s of 8/25 and 6/15 ms. At 57,000 the misses by minute were 3, 10, 18, 2, 2, 33, 1, 1, 9 and 3.
The worst were a backlog of 6 s in the sixth minute, while the host took 5.5 to 6% of the cores and a disk read took 0.6 ms.
But at least 17 seconds missed with neither steal nor a slow disk, some perhaps in the wake of those, and no minute was clean. So we do not expect a quiet host to bring 57,000 within 6 missed seconds.

### The profile at 57,000

This is 3 s of run 16, which missed under the profiler. Our serving code was 12.7 µs in 0.6.0's profile, but that was of another sitting and of 50,000, and a higher rate makes each operation cheaper by itself.

| part | µs an operation |
| --- | --- |
| sending and receiving | 14.2 |
| our own code on the serving threads | 9.7 |
| of which the cache; copying and allocating; apply; commands; requests; the loop and the log | 2.7; 1.7; 1.6; 1.5; 1.1; 1.1 |
| cold reads | 3.5 |
| the scheduler, and the rest of the kernel | 2.7 |
| checkpoints, merges and audits | 2.4 |

| thread | cores | in the kernel | its largest parts, in % of its time |
| --- | --- | --- | --- |
| clients | 0.89 | 77% | sending 54.2, receiving 7.1, the disk 6.7, `SharedSnapshot::open` 4.1, `epoll_wait` 3.3, `io_uring_enter` 2.4, `Locator::locate` 2.0 |
| the loop | 0.82 | 50% | sending 27.9, the disk 9.9, receiving 4.1, `LiveSnapshot::open` 3.6, `Locator::locate` 2.9, `PlainExecutor::apply` 2.6, `epoll_wait` 2.2 |
| merges | 0.09 | 48% | the disk 28.5, `memmove` 14.5, `clone3` 13.2, `MergedCursor::next` 10.5, XXH3 8.1, `store::may_hold` 6.3 |
| spills and checkpoints | 0.05 | 14% | LZ4 54.5, `ChangeBatch::prefetch` 10.2, `memmove` 6.2 |

Sending alone is nearly two fifths of the node's time, and no function of ours is over 2.5% of it. On loopback a send also does the client's receiving and wakes it, so we would next measure with clients on another machine, or the row `s57`, before trimming more of our own code.
The `clone3` suggests that merges start threads often, but it is only 0.01 of a core.

## After lending cores and fewer merges

**Ten minutes at 56,000 pooled kept the limits over the whole run, but 22 seconds missed where the goal allows 6.** 60,000 missed in all three runs. The goal of 75,000 is not met.
**The one gain that three pairs show is the multiplexed tail at 110,000.** An operation takes as much processor time as before.

*Old* is 230a11d7, which is close to the previous section's new program. *New* is 5688f0ad, which adds [lending cores](lending-cores.md), the changes to [spills and merges](spills-and-merges.md) and to [apply](halving-apply.md), and more. These runs do not tell the changes apart.
The machine's kind and the method are the previous section's, with shorter warm-ups: each program is from its own `make build` and has its own data, and both ran under the new one's generator and rig.
No reply was wrong, and the node never used over 236 MB. Operations failed only in run 19, and the generator fell behind only in run 2.

```sh
twelve="tools/headline.py --binary PROGRAM --generator NEW --dir DIR --cores 0-31 twelve --verify-sample 20"
$twelve --rows p30 --warm-up 45 --seconds 5     # loads
$twelve --rows p60 --warm-up 30 --seconds 60
$twelve --rows m110 --warm-up 25 --seconds 25   # and m120
$twelve --rows p56 --warm-up 40 --seconds 600 --explain
$twelve --rows p65 --warm-up 30 --seconds 30
$twelve --rows m175 --warm-up 25 --seconds 25 --node-cores 8    # and m200
```

Every run is below, in order. *Steal* is of the node's cores in the timed seconds. *Host wait* is how long all 32 cores waited for the host's, in seconds, over the whole command with its warm-up.

| run | program | row | for | limits | seconds that missed | median | p99 | p99.9 | cores | µs an operation | disk read, ms | MB/s written | steal | host wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | old | p30, after the load | 5 s | held | 0 | 0.291/4.22 | 2.08/7.87 | 3.74/10.4 | 1.56 | 52.0 | 0.18 | 26 | 0.0% | 14 |
| 2¹ | new | p30, after the load | 5 s | **missed** | 1 | 0.527/6.27 | 8.83/24.8 | 19.2/35.3 | 1.58 | 52.4 | 0.41 | 12 | **6.1%** | 52 |
| 3² | old | p60 | 60 s | **missed** | 60 | 1.74/9.86 | 7930/8258 | 8520/8520 | 1.94 | 31.3 | 0.33 | 44 | 0.5% | 58 |
| 4² | new | p60 | 60 s | **missed** | 28 | 0.551/5.12 | 174/250 | 406/422 | 1.90 | 31.6 | 0.27 | 24 | 0.1% | 14 |
| 5² | old | p60 | 60 s | **missed** | 45 | 0.575/5.31 | 90.1/109 | 197/248 | 1.88 | 31.4 | 0.29 | 25 | 0.1% | 29 |
| 6 | new | p60 | 60 s | **missed** | 33 | 0.671/5.44 | 672/762 | 1442/1507 | 1.91 | 32.0 | 0.28 | 22 | 0.0% | 4.7 |
| 7² | old | p60 | 60 s | **missed** | 55 | 1.01/6.66 | 1040/1360 | 2130/2163 | 1.93 | 32.0 | 0.29 | 32 | 0.2% | 51 |
| 8² | new | p60 | 60 s | **missed** | 22 | 0.475/4.99 | 81.9/103 | 190/242 | 1.89 | 31.5 | 0.26 | 31 | 0.0% | 21 |
| 9 | old | m110 | 25 s | **missed** | 7 | 5.12/5.95 | 33.8/34.8 | 57.9/58.9 | 1.71 | 15.6 | 0.31 | 85 | 0.0% | 0.4 |
| 10 | new | m110 | 25 s | held | 1 | 4.86/5.82 | 9.34/10.4 | 15.5/16.6 | 1.73 | 15.7 | 0.32 | 52 | 0.0% | 0.2 |
| 11 | old | m110 | 25 s | **missed** | 7 | 5.12/6.01 | 69.6/72.7 | 121/135 | 1.71 | 15.6 | 0.31 | 37 | 0.0% | 0.3 |
| 12 | new | m110 | 25 s | held | 0 | 4.67/5.57 | 8.7/9.47 | 12.5/13.2 | 1.66 | 15.1 | 0.31 | 46 | 0.0% | 0.4 |
| 13 | old | m110 | 25 s | held | 1 | 4.61/5.44 | 11/12 | 21/22.3 | 1.65 | 15.0 | 0.27 | 48 | 0.0% | 0.3 |
| 14 | new | m110 | 25 s | held | 1 | 4.67/5.57 | 8.19/8.96 | 15.5/18.4 | 1.69 | 15.3 | 0.31 | 49 | 0.0% | 0.3 |
| 15² | new | p56 | 600 s | held | **22** | 0.323/4.48 | 2.27/9.09 | 8.7/19.7 | 1.82 | 32.5 | 0.23 | 28 | 0.1% | 46 |
| 16 | new | p65 | 30 s | held | 2 | 0.327/4.42 | 2.59/9.6 | 16.9/27.1 | 1.84 | 28.4 | 0.24 | 41 | 0.0% | 0.8 with run 17 |
| 17 | new | m120 | 25 s | held | 0 | 4.99/5.82 | 9.21/9.86 | 14.8/16 | 1.73 | 14.4 | 0.33 | 55 | 0.0% | |
| 18¹ | new | m175, 8 cores | 25 s | **missed** | 19 | 8.7/9.34 | 72.7/78.8 | 168/190 | 4.15 | 23.7 | 0.80 | 94 | **1.2%** | 24 with run 19 |
| 19² | new | m200, 8 cores | 25 s | **missed** | 25 | 250/487 | 9568/9830 | 10093/10093 | 4.02 | 16.4 | 1.38 | 78 | 0.1% | |

¹ The host spoiled these: their steal is over 1%.

² The host was busy, with waits of over 6 s, though steal stayed under 1%. We had no time to repeat any run.

- **Multiplexed at 110,000, the tail is shorter.** All six runs were quiet. The new program held three times and the old once. Read p99 was 8.2 to 9.3 ms against 11 to 70, and write p99 9.0 to 10 against 12 to 73. The runs are of only 25 s. 120,000 held in its one run, and we tried nothing higher on two cores.
- **We claim no gain for pooled clients.** At 60,000 the new program missed in 22 to 33 seconds and the old in 45 to 60. But in every pair the host kept the old one waiting 2 to 11 times as long, and the ranges of their p99s overlap.
- **We claim none in processor time.** Pooled, it was 31.5 to 32.0 µs against 31.3 to 32.0; multiplexed, 15.1 to 15.7 against 15.0 to 15.6.
- **The machine moves the pooled edge by more than the program does.** The new program missed 60,000 three times, and 20 minutes later held 65,000 for 30 s, at 28.4 µs. That was the only pooled run with a host wait under a second. It is one short run, so we do not take 65,000 for a rate that holds.
  The pairs also came straight after the loads, and run 6 missed with little host wait, so the host may not be the whole cause.
- **Eight cores did not hold 175,000,** in a spoiled run whose disk reads took twice as long as in the previous section's. At 200,000 the backlog reached 10 s and **1,220 operations failed;** we did not keep their causes.
  That run served 244,500 a second while timed, which we take for working off the warm-up's backlog. Its µs are by that rate.

### The ten minutes at 56,000

The rate was chosen by a rule set beforehand: 60,000 if the new program's median run at that rate missed at most one second, and else 56,000.

| seconds with | missed |
| --- | --- |
| any | 22 of 600 |
| a checkpoint | 5 of 60 |
| a spill, and no checkpoint | 16 of 448 |
| a merge | 22 of 591 |
| 50 MB or more written | 0 of 7 |
| under 1.8 cores used; 1.8 to 1.9; more | 1 of 224; 8 of 251; 13 of 125 |
| disk reads 1.5 times as slow as usual | **11 of 23** |
| over 2% of the node's cores taken by the host | **6 of 6** |

The misses by minute were 4, 2, 9, 1, 4, 1, 0, 0, 0 and 1. The worst second had p99s of 41/49 ms, with 1.99 cores in use, no steal and an ordinary disk.
A merge now runs in nearly every second, and took over a tenth of a core in none, so it no longer marks the seconds that miss.
Between 5 and 11 of the misses had neither steal nor a slow disk, so we cannot say whether a quiet host would bring this rate within 6.
The previous section's 57,000 had 82 misses and p99s of seconds, but that was another sitting with a busier host, and is no measure of a gain.
**The only ten minutes with at most 6 missed seconds are still that section's, at 50,000.** We did not run the new program at that rate.
