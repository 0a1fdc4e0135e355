# A node on busy cores

**The problem.** One node of twelve should serve 50,000 pooled operations a second on two cores, at 0.6 of the processor time that 0.4.0 takes. After [client threads](connections-on-threads.md) row `p50` had a backlog.
On real machines reads were slow although the node used only 1.25 to 1.5 cores. There the network's tunnel, another process, shares those cores.

**The result.** Waiting for a core is much reduced. Processor time is not, and **`p50` still misses its limits.**

## Where the time goes

Commit b3075b3e at 50,000, 12 s after a start, in µs an operation. Two cores have 40. One profile on a machine that ran nothing else.

| | sockets | cache | commands, apply | disk reads | libraries | parsing, replies | the rest | in all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the loop | 3.9 | 5.2 | 3.9 | 2.0 | 1.7 | 0.6 | 1.2 | 18.5 |
| the client thread | 11.6 | 0.6 | 0.9 | 1.8 | 0.9 | 1.1 | 1.4 | 18.3 |
| spills and merges | | | | | | | | 2.6 |
| `socket_bench`, whose load never sleeps | | | | | | | | 10.9 |
| a lone Valkey, all in memory | 13.2 | | | | | | | 19.8 |
| the same with `--spin` | 8.8 | | | | | | | 16.5 |

**On loopback the server pays 4.4 µs to wake the generator.** Valkey itself then misses, with a read p99 of 6.4 ms against 0.4. Clients on other machines cost no such thing, and `tools/fleet.py` already spins. So row `s50` now stands beside `p50`.

## How we compared

The machines drift by more than most changes gain. So the node read its settings from a mapped file, which changed every second of one run, and the generator dropped what had waited over 20 ms, lest one setting inherit another's backlog.
A "typical p99" below is the median over tenths of a second. It is lower than a whole run's p99, and is no claim that the limits were kept. Of three series of runs on the quiet machine, one was lost to a host that took a quarter of its time.

## Waiting for a core

Another process was busy for a third of the time on the node's two cores, in bursts of about 1 ms. The node served 40,000 a second, with `--spin`. Six seconds of each:

| | the loop and the client thread wait for a core | typical read p99, ms | write |
| --- | --- | --- | --- |
| as before | 26%, 23% | 6.4 | 18.4 |
| time slices of 0.3 ms | 23%, 20% | 4.9 | 14.3 |
| threads kept on separate cores | 24%, 12% | 3.5 | 12.8 |
| **both** | 19%, 8% | **2.8** | **10.2** |

The last three rows also shared sends, which made no difference. Without the other process, nothing was gained: 1.4 ms against 1.3.

Fixed pinning would put the loops of all nodes on a machine onto its first core. So a busy thread claims the core that the kernel gave it, the others avoid that one, and claims count only while they cover over half of the cores.
The first version remembered the allowed cores, and took a thread's changed affinity for a new set. A shrinking cpuset could then have left all threads on one core. Now a thread that only sleeps shows the true set.

## Spills

At 50,000 with `--spin`, both threads are 80% busy, and the typical p99 is 1.4 ms for reads and 9.2 for writes. In 14 of 280 tenths of a second the read p99 passed 5 ms, and 0.35% of all operations were dropped.
In those tenths the store's writer took 0.22 of a core, against 0.03 in the others. So when every core has a busy thread, it and the merges now rest for 1.5 ms after each 0.25, in place of 0.5.
With 2 ms a spill is late and has to be hurried. **The gain of this was not timed.**

## Processor time: small gains, and failures

At 45,000 on a busy machine, in µs an operation for the two threads, in two runs. Differences under 1 mean little.

| change | µs | verdict |
| --- | --- | --- |
| none | 36.4, 35.8 | |
| disk reads gather for 1 ms | 34.1, 34.6 | Kept for when every core is busy. On the quiet machine 32.0 became 31.1, and the typical read p99 rose from 1.4 to 1.5 ms |
| naps of 0.3 and 0.5 ms, in place of waking for each event | 33.1 | The median read doubles, and a full node gains nothing. Naps of 0.15 ms saved nothing |
| sends sorted by the client's core, so that one waking serves several | 36.1, 35.8 | Nothing |
| the loop replies before its slice of apply | 36.3, 36.5 | No clear change in latency either |
| spills and merges as `SCHED_BATCH`, with long slices | 37.0, 35.7 | Nothing. As `SCHED_IDLE` they starve on a full node |
| no connections on the loop, which only helps to send | 35.2 | The client thread is then 94% busy |

The four in the middle are in the commit "Try naps, sorted sends, early replies and scheduling classes".

With huge pages and cheaper old versions too, the node took 33.8 µs at 50,000 with `--spin`. **Release 0.4.0 took 25.7 a minute earlier,** with its loop 91% busy and a write median of 7.7 ms against our 5.6. That is one run each.
Without `--spin` the node took 38.6 µs, or 1.93 cores, and its p99 was 133 ms for reads and 190 for writes. On two cores, one thread that touches all data and one that only sends seems the cheaper split.
The next thing to try is that split, with sends that overlap the loop's next turn.

## Sharing sends

Subscribers and tracking clients cannot leave the loop. So a thread with eight or more sends lets idle threads make some, and waits for them. The wait is what spares the sockets any lock. The game's closed loop on eight cores, with tracking on for every connection:

| 0.4.0 | the loop alone | shared sends | and 64 events a turn, not 32 |
| --- | --- | --- | --- |
| 133,000 | 42,000 | 65,000 | **89,000** |

**That is still a third below 0.4.0,** whose sends overlapped the loop's work. We had hoped that sharing would also even out two full cores. It lost 4 to 5% there in two runs, so it is off while every core is busy.
Turns of 64 events gained 7 and 8% on two cores.

## Many cores

Thousands a second, in one run each. Valkey, with 8 I/O threads on 16 cores, made 237.

| | 0.4.0 | now | with 40 µs of polling before a sleep |
| --- | --- | --- | --- |
| `pooled8` | 263 | 322 | **371** |
| `pooled16` | 254 | 649 | **701** |

On sixteen cores the generator's ten are full, so that row now measures the generator. With `--spin` it made 726 without polling. A thread polls only while its waits average under 80 µs, so a lightly loaded node pays nothing. It does so only from eight cores up, where we timed it.
These rows ran after a restart, and still read the disk for about a tenth of their operations. On two cores 0.4.0 made 110, just after loading and so with no such reads, and this program 88 to 95. Row `lone` had medians of 0.17 and 1.2 ms, against 0.18 and 1.1.
