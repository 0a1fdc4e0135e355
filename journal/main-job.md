# Where a node's microseconds go

The goal is 1,200,000 `game` operations a second on 12 nodes of 2 cores: 100,000 requests and 100,000 applied writes on
each. [performance.md](../docs/reference/performance.md) has the figures; this is how we followed the bottleneck.

## 0.3.0 against 0.2.0

Both were built by `make build` and run in turn, three times each, by the manual's commands and with 0.3.0's bench. 0.3.0 is commit 8f78336.
Two small fixes came after that build and were not timed: a killed connection could stay open, and freed pages now decay on a timer.
Rates are thousands a second. The first round of 0.2.0, which also ran [the baseline](baseline.md#against-030), waited 15 s in all for the host's
processors, and the first of 0.3.0 waited 4 s; the others under 2 s. Rows of one node of twelve last 4 s, and the others 3 s.

| one node of twelve | 0.2.0 | 0.3.0 | medians |
| --- | --- | --- | --- |
| pooled at 30: µs an operation | 44, 45, 42 | 40, 37, 42 | 8% less |
| read p99, ms | 1.0, 1.4, 0.9 | 1.2, 1.1, 1.5 | 0.2 ms worse, ranges overlap |
| pooled at 50: µs an operation | 33, 34, 34 | 31, 29, 32 | 7% less |
| read p99; write p99 | 2.0, 1.9, 2.0; 6.0, 6.2, 5.8 | 2.6, 1.7, 7.5; 6.2, 7.1, 14 | **worse, and one run misses** |
| pooled, achieved of 80 | 64, 74, 76 | 83, 81, 83 | 1.1; both miss the limits |
| multiplexed at 50: µs an operation | 24, 23, 24 | 22, 21, 21 | 11% less |
| read p99 | 19, 7.2, 5.8 | 4.7, 4.1, 4.8 | a third less |
| multiplexed at 75: read p99 | 26, 13, 115 | 7.3, 5.8, 11 | within the limit in three runs, from one |
| disk reads an operation | 0.53, 0.51, 0.52 | 0.51, 0.42, 0.41 | 19% fewer |
| multiplexed at 100: read p99 | 279, 1,065, 852 | 97, 9.1, 22 | within the limit in one run, from none |
| peak RSS, MB | 246, 229, 230 | 232, 230, 230 | |

A rate above the offered one is the warm-up's backlog being worked off.

| one node | 0.2.0 | 0.3.0 | medians |
| --- | --- | --- | --- |
| pooled, 2 cores | 102, 104, 100 | 133, 127, 113 | 1.24 |
| pooled, 8 cores | 223, 208, 189 | 318, 342, 291 | 1.5 |
| multiplexed, 2 cores | 286, 356, 394 | 739, 705, 664 | 2.0 |
| multiplexed, 8 cores | 358, 365, 338 | 708, 719, 671 | 2.0 |
| every read strict | 103, 103, 89 | 122, 102, 100 | level |
| hot `GET`, pipelined 16 | 1,536, 1,619, 1,824 | 1,481, 1,813, 1,404 | **0.91**, ranges overlap |
| contended trades | 87, 89, 87 | 92, 101, 81 | 1.05, ranges overlap |
| cold logins | 90, 104, 99 | 106, 108, 102 | 1.07, ranges overlap |
| large saves | 9.5, 12.5, 9.8 | 10.6, 9.5, 9.6 | level |
| their µs an operation | 111, 96, 115 | 123, 135, 126 | **14% more** |
| their read p99; write p99, ms | 4.2, 3.0, 3.8; 324, 209, 172 | 4.7, 4.1, 5.6; 130, 133, 135 | |
| read p99 beside a board's rebuilding, ms | 117, 97, 120 | 6.0, 4.8, 6.5 | a twentieth |
| the rebuild itself, ms | 121, 113, 127 | 79, 73, 95 | |
| a lone write's median, ms | 1.28, 0.98, 1.01 | 0.90, 0.82, 0.94 | 11% less |
| a lone read's | 0.24, 0.18, 0.18 | 0.16, 0.14, 0.19 | level |

Multiplexing clients gained most. **Pooled clients at 50 gained processor time but not a better tail:** that row is near the edge, and under `perf` its
read p99 was 85 ms. The 60 s run shows that short rows overstate disk reads, 0.41 against 0.26, since the cache is still filling.

The second node, which carries the other eleven's writes, now has 4 cores, and the generator 8. In a run on commit 4ffd6cd at 100 and 150 multiplexed,
that node's loop was at most 81% busy and the generator used 2.2 cores, while the measured node saturated at 90 to 109. So they were not the limit.
One node of twelve still gets none of the others' logged reads, which flatters 0.2.0 with multiplexing clients.

## Where the time goes in 0.3.0

One node of twelve, from one call-graph profile of 3 s each (`--profile`). An operation here is one request and about one applied write.
Kernel time is split by call chain, and the rest by the function that was running, so inlined code counts for its caller. Both runs missed the limits under `perf`.

| | pooled at 50: 35 µs | multiplexed at 100: 12 µs |
| --- | --- | --- |
| sending (kernel; on loopback that includes the client's side of TCP) | 49% | 8% |
| receiving, and `epoll` (kernel) | 8% | 10% |
| the disk, and io_uring (kernel) | 7% | 14% |
| sleeping and waking (kernel) | 2% | 4% |
| the rest of the kernel | 3% | 4% |
| the cache, transactions and looking up keys | 7% | 14% |
| trees | 3% | 6% |
| the store's index and merges | 3% | 6% |
| compression and checksums | 1% | 4% |
| the rest: apply, commands, parsing, copying | 17% | 30% |
| cores used by the loop; the client thread; the store's threads | 0.95; 0.78; 0.04 | 0.95; 0.25; 0.12 |

Pooled, the kernel is over two thirds of a node, and one send for each reply is most of that. Multiplexed, the loop is full at 1.3 of the 2 cores,
and no one part of it is large. The same holds in memory: 8 cores serve no more than 2, and use 1.4.

On 8 cores pooled (commit 4ffd6cd), seven client threads were 91% busy each, two thirds of it in sends. The loop spent 31% in sends and about a quarter
reading the clock and letting readers in. The median read took 0.14 ms and the median write 2.2, so a closed loop's connections spend much of their time waiting for the log.

## An earlier build of 0.3.0 against 0.2.0

This was before bundled reads and the lookahead, with the second node on one core. Both were built by `make build` and run in turn, three times each, by `tools/standin.py` with 0.3.0's bench. No run waited over a
second in all for the host's processors. The 0.3.0 build had the code of "On two cores, let the client thread only send and submit";
the fixes after it were not timed. Rates are thousands a second. Closed loops slowed from one round to the next, so compare first with first.

| one node of twelve | 0.2.0 | 0.3.0 | medians |
| --- | --- | --- | --- |
| pooled at 30: µs an operation | 40, 38, 39 | 36, 37, 39 | 6% less |
| read p99, ms | 0.8, 0.9, 0.8 | 1.1, 1.1, 1.3 | **0.3 ms worse** |
| pooled at 50: µs an operation | 32, 28, 31 | 30, 27, 30 | 5% less, within the noise |
| read p99; write p99 | 6.7, 1.1, 1.7; 12, 4.0, 7.2 | 3.1, 1.3, 1.7; 7.0, 3.6, 4.7 | level |
| disk reads an operation | 0.55, 0.46, 0.48 | 0.41, 0.42, 0.42 | 14% fewer |
| pooled, achieved of 80 | 68, 78, 76 | 58, 80, 73 | **no gain** |
| multiplexed at 50: µs an operation | 20, 17, 20 | 21, 19, 19 | level |
| read p99 | 6.3, 7.2, 6.8 | 6.3, 4.2, 6.1 | |
| disk reads an operation | 0.56, 0.53, 0.53 | 0.44, 0.40, 0.40 | 25% fewer |
| multiplexed, achieved of 100 | 100, 97, 74 | 100, 100, 99 | |
| read p99 | 442, 549, 1,098 | 795, 35, 352 | both miss |
| peak RSS, MB | 246, 229, 230 | 230, 228, 227 | |

| one node | 0.2.0 | 0.3.0 | medians |
| --- | --- | --- | --- |
| pooled, 2 cores | 110, 101, 97 | 123, 106, 104 | 1.05 |
| pooled, 8 cores | 204, 203, 192 | 321, 337, 322 | 1.6 |
| multiplexed, 2 cores | 430, 330, 295 | 487, 415, 329 | 1.26, ranges overlap |
| multiplexed, 8 cores | 336, 382, 290 | 387, 399, 414 | 1.2 |
| every read strict | 100, 91, 86 | 125, 101, 86 | 1.1 |
| hot `GET`, pipelined 16 | 1,772, 1,574, 1,409 | 1,843, 1,662, 1,603 | 1.06 |
| contended trades | 102, 80, 73 | 103, 89, 80 | 1.1 |
| cold logins | 108, 99, 87 | 102, 109, 99 | 1.03 |
| large saves | 10.7, 11.5, 9.8 | 7.4, 8.8, 9.0 | **0.82** |
| their read p99; write p99, ms | 3.7, 3.4, 3.5; 274, 287, 274 | 7.8, 4.4, 4.9; 231, 150, 139 | |
| read p99 beside a board's rebuilding, ms | 124, 148, 124 | 5.8, 4.9, 5.9 | a twentieth |
| the rebuild itself, ms | 132, 161, 119 | 75, 71, 75 | |
| a lone write's median, ms | 1.14, 1.18, 1.22 | 1.14, 1.07, 1.12 | level |
| a lone read's | 0.19, 0.20, 0.22 | 0.20, 0.18, 0.20 | level |

**The rate at which a two-core node saturates did not move.** The clear gains are on eight cores, beside long operations, and in disk reads.

**Large saves got slower,** from 114 µs of processor time an operation to 146. [Strings in pieces](long-strings.md) is the likely cause, but
we took no profile. The earlier ratio to Valkey of 0.47 was on another mix; on this one 0.2.0 has 0.27.

What these runs cannot show:

- One node of twelve gets the others' writes but not their logged reads, so it flatters 0.2.0 with multiplexing clients and hides
  what [riding reads](riding-reads.md) gain.
- The other eleven's writes pass through a second node on one core. We did not check whether that limits the overloaded rows.
- A pooled 50 is near the edge. Outside these runs, builds of 0.3.0 had read p99s there of 27 ms (under `perf`) and 93 ms
  (without profile guidance), and 0.2.0 of 61 (under `perf`).

This comparison first found a loss: 8% more processor time pooled and 22% multiplexed, mostly in sleeping and waking.
[Client threads](threads.md) has the cure. [The baseline](baseline.md#against-030) has its own comparison.

### Where its time went

One node of twelve at 50,000 a second, from one call-graph profile of 3 s each. An operation here is one request and about one applied write.
Kernel time is split by call chain, and the rest by the function that was running.

| | pooled: 31 µs | multiplexed: 22 µs |
| --- | --- | --- |
| sending (kernel; on loopback that includes the client's side of TCP) | 41% | 12% |
| receiving, and `epoll` (kernel) | 7% | 10% |
| the disk, and io_uring (kernel) | 9% | 14% |
| sleeping and waking (kernel) | 4% | 8% |
| the rest of the kernel | 4% | 4% |
| the cache, transactions and hash tables | 8% | 13% |
| trees and collections | 5% | 6% |
| the store's index and merges | 3% | 4% |
| compression and checksums | 4% | 5% |
| the rest: apply, commands, parsing, copying | 16% | 24% |

Pooled, the kernel is nearly two thirds of a node, and one send for each reply is most of that. The goal needs a third more, so our own
code would have to lose 70% of its time. Multiplexed, a node falls behind at 1.2 of its 2 cores, since
apply and riding reads share one thread.

## How 0.2.0 got there

### The machines

The separate machines that we could get were virtual, on shared hosts, and differed from one day to the next. **So figures from
two sets of machines cannot be compared,** and gains are claimed only from runs side by side.

| | for 0.1.0 | for 0.2.0 |
| --- | --- | --- |
| a round trip | 2 to 4 ms, p99 10 | about 1 ms |
| a lone write's p99 | 13 to 17 ms, which nearly used up the limit | not measured; 4.5 to 7 ms under load |
| a load from a 4 MB array | 190 to 310 ns | 12 ns on most, and up to 194 on a few |

With generators on machines of their own, the cluster stopped at 304,000 a second, and was slow at 200,000. Each request
crossed a tunnel that ran on the node's own cores, which were 40% in the kernel at 25,000 requests a second. So we put each
node's generator beside it on other cores (`--home`), which leaves the log's traffic on the network and clients on loopback.
It polls rather than sleeps, since waking a sleeping virtual core was being charged to the node.

### The table

One node at the goal's rate, from a call-graph profile. A usual node takes 1.3 cores, or 13 µs for a request and a write; this one
was on a slower host.

| | share of the node's time |
| --- | --- |
| sending replies (kernel; on loopback that includes the client's side of TCP) | 36% |
| receiving, and `epoll` (kernel) | 10% |
| submitting and finishing 20,000 disk reads a second (kernel) | 10% |
| switching threads, and the rest of the kernel | 5% |
| walking trees, mostly waiting for memory | 5% |
| the store's index, likewise | 4% |
| the rest of apply, reads, the cache and parsing | 23% |
| handing calls to the helper | 2% |
| checkpoints and merges, apart from the kernel | 5% |

### What we changed, in order

| change | what it did | how sure |
| --- | --- | --- |
| [Our own store](store.md) for RocksDB | background work from 1.2 cores to 0.1 | measured alone |
| [A helper for socket calls](sockets.md) | 83,000 to 146,000 requests a second on 2 cores | measured alone |
| [Dry runs only where they find something](cold-keys.md) | from one for each write to one for every three or four | counted |
| [Apply's share of the loop](overload.md) | median write from 16 to 12 ms at 600,000 | one run each |
| Fetching a batch's keys into the processor's cache together | the lookups of scouting fell from 4.8% of a core to 1.7% | one profile each |
| Cooperative task work in io_uring, and disk submission on the helper | reschedule interrupts from 5,000 a second to 300 | counted |
| CUBIC for the machines' default of BBR | median write at 50,000 a second from 20 ms to between 7 and 13 | three runs against one |
| Followers commit by themselves; proposals go straight to the leader | from 3 round trips to 1.5 | [failover.md](failover.md) |
| No pass over a spill's records on the loop | removes about 10 ms of cache misses once a second | reasoned, not measured |
| [Profile-guided optimisation](build.md) | see there | |
| [No stalls from the background](stalls.md) | read p99 at a fixed rate from tens of milliseconds to under one | alternately, on a quiet machine |
| [A larger cache, with fewer useless records](memory.md) | about a tenth fewer misses from each of two changes | one run each, and a model |
| [A detour for a late stream](detour.md) | removed spikes of 200 ms | simulator, and one run |

### What limits it: the slowest machine's memory

At 1,200,000 for 10 minutes, eight of twelve nodes had a p99 of 4 to 7 ms over reads and writes together, at 1.3 cores. The others went through
phases, minutes long, in which the same work took 1.7 to 1.9 cores and a backlog of up to 1.4 s built up. One machine did so even at
a million.

We suspected merges, but the phases did not follow them. We suspected cores far apart, between which the loop and its helper trade
cache lines. Profiling all twelve at once, under equal load, settled it:

| samples in 20 s | the quickest node | the slowest | ratio |
| --- | --- | --- | --- |
| all | 22,256 | 34,684 | 1.6 |
| walking trees | 668 | 2,037 | 3.0 |
| the store's index | 482 | 1,485 | 3.1 |
| compression, which stays in the core's own cache | 249 | 401 | 1.6 |
| four of TCP's functions | 1,360 | 1,911 | 1.4 |

A pointer chase through 4 MB then took 194 ns a step on that machine, and 12 on most. Its neighbours had left it no share of the
last-level cache. A cluster of full copies is as fast as its slowest node, since each must answer its own clients.

Tried for those nodes, with no gain: [huge pages](memory.md#huge-pages), [four ways to give the helper more](sockets.md), and a
[denser index of runs](store.md).

### Wrong guesses

- That apply or parsing would be the largest item. The server and its parser are 1.5% of a node; the kernel is over half.
- That fetching keys across connections would pay ([pipelines.md](pipelines.md)).
- That the limit would be processor time alone. With 128 connections and no pipelining, each write holds a connection for its
  whole trip, so at 10 ms a write and 8,300 writes a second a node has lost two thirds of its connections to them.
- That checkpoints set the tail. Removing files did.
- That 30 seconds within the limits says much about 10 minutes.

### What we meant to do next

A [second way for proposals](detour.md) would take most of the p99.9. What is left of the processor's time is spread thin: registered files and buffers for disk reads, and calls that skip the C library's cancellation, are
about 1% each. A node in a slow phase is short by 10 to 20%. It could put off merges, which is up to 5%, and look up several
operations' tree pages together.

## The figures of 0.2.0

Everything from here on was measured on 0.2.0 or on the way to it. "Lockstep" means that version, and the goals are those of the time.

The workload, its limits and the scripts are described in [bench.md](../docs/reference/bench.md). Unless a row says otherwise, a node has 2 cores
and a 256 MB memory cgroup, there are 3 log replicas and 1 million players, and each node has 128 connections with no
pipelining. Answers were checked in every run below, and none was wrong. Rates are thousands of operations a second, one figure
for each run.

### Separate machines

Twelve nodes and three replicas, each on its own virtual machine (AMD EPYC, family 26) on shared hosts, joined by tunnels with a
round trip of about 1 ms. Each node's load generator ran beside it on two other cores, so clients are on loopback, and it kept up.
There were two sets of machines, taken as they came: **A** at commit be1ce8e and **B** at babd384.

```sh
tools/machine.py --cores 1-2 --beside 3-4 ... bench -- run --rate 600000 --seconds 600
```

The limits are 5 and 20 ms at p99, and ten times that at p99.9. Misses are in bold. Each row is one run, in which nothing failed.

| set | offered | for | read p99, p99.9 (ms) | write p99, p99.9 | seen elsewhere, p99 |
| --- | --- | --- | --- | --- | --- |
| B | 600, security on¹ | 10 minutes | 1.8, 37 | 8.7, 67 | 4.7 |
| B | 600 | 10 minutes | 0.8, **150** | 7.3, 164 | 3.6 |
| B | 600, security on | 150 s | 1.4, 9.2 | 8.1, 26 | 4.5 |
| B | 900 | given up after 75 s | **one node 0.4 s behind** | | |
| B | 1,200 | 20 s | **1,212, 1,262** | **1,245, 1,278** | 5.6 |
| A | 600 | 30 s | 0.5, 1.1 | 4.5, 9.3 | 2.1 |
| A | 900 | 30 s | 0.7, 2.0 | 5.2, 8.0 | 2.5 |
| A | 1,200 | 30 s | 2.2, 48 | 9.6, 113 | 4.2 |
| A | 1,000 | 10 minutes | **56, 565** | **61, 582** | 4.9 |
| A | 1,200 | 10 minutes | **29, 786** | **84, 877** | 4.7 |
| A | closed loop²: 1,902 | 56 s | 1.4, 2.5 | 8.1, 11 | 5.9 |
| B | closed loop, security on: 1,456 | 15 s | 2.4, 4.2 | 12, 19 | 7.1 |

¹ A secret and TLS between members; passwords and TLS for clients.
² With trial settings for sockets that [made no difference](sockets.md).

![Latency against load, on both sets](plots/load.svg)

**The customer's 600 met every limit for 10 minutes in one run of two,** at 0.9 to 1.25 cores a node. The other run, which came
first, missed only on the p99.9 of reads. **The goal of 1,200 for 10 minutes is missed.** The cluster carried that rate, 720 million operations with
equal digests at the end, but not within the limits. Every 10-minute run ended with equal digests, and no node used over 250 MB.
Two things limit it:

- **The slowest machine.** At 1,200 a usual node takes 1.3 cores, and eight of the twelve had a p99 of at most 7 ms over reads
  and writes together. The other four at times needed up to 1.9 cores for the same work, and fell behind.
  [The slowest had lost its share of the processor's cache](#what-limits-it-the-slowest-machines-memory) to its neighbours.
- **Stalls on the way to the leader.** A node's writes wait them out, and soon hold all its connections. On set B they lasted
  up to 0.8 s. In the run that passed we also timed bare TCP connections, and each stall was on those to one replica too.

| event on set B, at 600 | result | goal: back within the limits in 2 s, nothing lost |
| --- | --- | --- |
| the leader is killed, and returns after 8 s | No operation failed and the slowest took 47 ms. The 35 s as a whole were within the limits | met |
| a node is killed, and restarted after 8 s | The 128 operations in flight on it failed, and nothing acknowledged was lost. It served 13 s after its restart | |
| the other nodes' clients meanwhile | Two nodes had one second with a read p99 of 5 and 8 ms | met |
| its own clients, moved to the others through the tunnels | Read p99 of 10 to 150 ms, and then a backlog of up to 1.9 s, until it was back | **missed** |

![Throughput and latency across those two runs](plots/failover.svg)

Loading the million players took 51 s on set A. On set B it took 115 s, at the second try: one node kept losing its lease
to the load, and four others lost theirs for half a second.

### One machine

A virtual machine with 32 AMD EPYC cores (family 25) and one disk, which ran nothing else, with clients on loopback. Lockstep
is commit ca8dd3c, and 0.1.0 is the last release. Each row was run three times, the systems in turn or side by side on
different cores. Runs lasted seconds, not the 10 minutes that a sizing figure needs. Large and cold data are in
[the section on tiering](#tiering-in-020).

#### Three nodes, one operation in three a write

This mix gives each node the apply load of a cluster four times the size. All six members share the disk.

```sh
tools/standin.py --dir DIR --cores 0-17 -- --write-share 0.3333 --spin --rate 140000 --warm-up 15 --seconds 60
```

| | offered | achieved | read p99 | write p99 |
| --- | --- | --- | --- | --- |
| Lockstep | 140, at 102d9b1 | within the limits | 1.5, 1.5, 1.3 ms | 6.0, 6.0, 5.3 ms |
| | 200 | 191, 206, 188 | 9 s or more | 9 s or more |
| | 300 | 209, 198, 202 | 10 s | 10 s |
| | closed loop, 15 s | 220, 163, 185 | 2.0, 2.6, 2.4 ms | 7.3, 9.6, 8.4 ms |
| 0.1.0 | 140 | not within the limits | 5.4, 11, 18 ms | 12, 19, 26 ms |
| | 200 | 191, 206, 200 | 10 s, 7 s, 111 ms | 10 s, 7 s, 126 ms |
| | closed loop, 15 s | 230, 216, 247 | 1.9, 2.0, 1.7 ms | 7.0, 7.6, 6.8 ms |

The goal of 300 within the limits is **missed** by at least a third. On this machine both versions saturate near 200, at 1.7
cores a node, so a backlog builds up until operations time out at 10 s. Lockstep's closed loops were
20% slower than the release's, but only they came straight after a minute of overload at 300, so the two are not comparable.
Run at the same time on a busy machine, with 400,000 players and swapping cores, closed loops of 20 s made 191, 173, 145 and 143
against the release's 181, 172, 131 and 125.

#### One node beside Valkey

Closed loops of 5 s. Valkey 9.1 has the same number of cores, an I/O thread for each and all the memory that it wants, and
saves nothing. The ratio is of medians. Every goal in this table is met.

```sh
tools/suite.py --dir DIR --cores 0-15 peers --seconds 5 --warm-up 2
```

Hot GET adds `--replica-cores 0`, and the rows on three nodes under load take `--cores 0-21`.

| work | Lockstep | Valkey | ratio | goal |
| --- | --- | --- | --- | --- |
| `game` | 96, 101, 93 | 65, 71, 61 | 1.5 | 1 |
| without ranks | 99, 95, 99 | 72, 64, 73 | 1.4 | 1 |
| 80% cold players | 79, 77, 78 | 75, 77, 68 | 1.0 | 0.5 |
| 40% writes | 83, 84, 78 | 69, 76, 67 | 1.2 | 0.5 |
| the same with 24 KB saves, 40,000 players¹ | 77, 87, 80 | 67, 57, 60 | 1.3 | 0.5 |
| contended trades | 73, 58, 72 | 57, 60, 68 | 1.2 | 0.5 |
| mostly ranks | 96, 72, 92 | 59, 72, 74 | 1.3 | 0.5 |
| Zipf 0.6 | 84, 69, 71 | 60, 66, 58 | 1.2 | |
| 2 s lifetimes, 40,000 players¹ | 103, 125, 98 | 63, 68, 70 | 1.5 | |
| a new connection every 10 requests | 68, 58, 71 | 52, 55, 59 | 1.2 | |
| 10,000 connections | 96, 94, 96 | 77, 70, 70 | 1.4 | |
| 3,000 cold logins every 3 s | 80, 91, 91 | 86, 71, 77 | 1.2 | |
| hot GET, 10,000 players | 144, 140, 141 | 74, 61, 68 | 2.1 | 1 |
| hot GET, pipelined 16 | 1,442, 1,571, 1,569 | 755, 823, 727 | 2.1 | 1 |
| hot GET, 8 cores | 571, 536, 592 | 470, 447, 465 | 1.2 | 1 |
| hot GET, 8 cores, pipelined 16 | 2,262, 1,963, 2,306 | 1,087, 1,348, 1,082 | 2.1 | 1 |
| SET on a majority², 256 connections | 89, 94, 79 | 28, 32, 26 | 3.2 | 2 |
| the same, in batches of 32 | 1,123, 1,118, 1,087 | 247, 234, 196 | 4.8 | 2, and 500 |

¹ Valkey without I/O threads, with which it garbled large replies. On `game` it makes 59, 60 and 68 that way.
² Valkey with two replicas, `appendfsync always` and one `WAITAOF 1 1 0` a round trip.

On `game`, Lockstep's p99 was 2.2-2.5 ms for reads and 5.1-5.4 ms for writes, and Valkey's 3.0-3.2 and 3.4-3.9.
0.1.0 made 89, 86 and 100 on `game`, and 967, 1,000 and 903 on pipelined GET with 8 cores.

#### One node beside Kvrocks

The same command. Kvrocks 2.14 has the same cores and 256 MB, syncs its writes, and scans for a rank. It was loaded with
syncing off, compacted, and warmed for 40 s after each start, where Lockstep had 10.

| work | Kvrocks | Lockstep's rate over it | goal |
| --- | --- | --- | --- |
| `game` | 0.28, 0.24, 0.23 | 400 | 10, met |
| without ranks | 15, 14, 13 | 7.1 | 10, **missed** by 29% |
| cold GET, where Lockstep makes 79, 88, 87 | 30, 25, 22 | 3.5 | 2, met |

#### Lockstep beside itself

The same command.

| work | result | goal |
| --- | --- | --- |
| every read strict | 64, 76, 76 against 90, 102, 84 plain: 71, 75 and 90% (0.1.0: 78, 75, 78%) | 80%, **missed** in two runs of three |
| three nodes increment one counter, pipelined 8 | 1,046, 1,179, 1,084 against 1,000, 1,140, 1,084 on spread keys | no slower, met |
| three nodes write one board of 50,000 | 370, 432, 410 against 520, 563, 594 on boards of 100 | no slower, **missed** by 27% |
| one write on an idle cluster | median 0.98, 0.81, 0.94 ms: 0.9, 1.2 and 1.4 times three round trips and an fsync³ | 1.5 times, met |
| an idle node; an idle replica | 0.2-0.3% of a core; 0.1-0.6% | 1%, met |

³ By `tools/floor.py DIR` after each run: a loopback round trip took 0.20, 0.14 and 0.14 ms, and an fsync 0.46, 0.26 and 0.26.

Three nodes at 60,000 a second for 15 s, a third of them writes, on 50,000 players:

| event | longest pause in writes | p99 of the run's reads, and writes | operations failed |
| --- | --- | --- | --- |
| leader killed | 11, 8, 10 ms | at most 0.7 and 8.6 ms | none |
| leader stopped cleanly | 11, 7, 9 ms | 0.6 and 8.3 ms | none |
| leader paused | 481, 462, 477 ms | 352 and 369 ms | none |
| a node killed | 5, 8, 14 ms | 0.7 and 7.2 ms | 128, those in flight on its connections |

#### Every command family

285 cases, on 64 connections pipelined 16 deep, for a second each. These two passes ran on a machine shared with builds and
tests (load average 15 to 55), the second at commit 5cf62bd, with Valkey at the same time on other cores. Single cases vary severalfold.

```sh
tools/suite.py --dir DIR --cores 0-5 --replica-cores 0 --retain 128mb families --rounds 1
```

Lockstep's median rate as a share of Valkey's, which neither saves writes nor leaves memory:

| | hot | one large key | in MULTI | in a script | cold |
| --- | --- | --- | --- | --- | --- |
| reads | 2.0, 2.2 | 1.7, 1.8 | 2.2, 2.5 | 1.1, 1.2 | 1.1, 1.7 |
| writes | 0.58, 0.55 | 0.56, 0.53 | 0.87, 0.89 | 1.1, 1.1 | 0.26, 0.37 |

A cold key is any of 300,000 of its type. The smaller types mostly get cached; cases that stay on disk are at 0.07 to 0.3.
The slowest are RANDOMKEY in a script (0.01-0.02), cold INCR, EXPIRE and HINCRBY (0.07), and MULTI with PUBLISH (0.1).

### Tiering in 0.2.0

One node on 2 cores in a 256 MB cgroup, three log replicas on the same disk, and answers checked. None was wrong.

```sh
tools/suite.py --dir DIR --cores 0-5 --replica-cores 0 --retain 128mb tiering
```

Both machines are virtual, with 32 AMD EPYC cores. The **fast** one was shared, and is quoted from spells at a load average
under 8, before the last work on read latency. The **slow** one, at 966e1a9, ran nothing else, but its cores did about half as much.
There is one figure for each run.

| work | goal | fast machine | slow machine |
| --- | --- | --- | --- |
| 5 ms disk; 50,000 writes a second, a tenth cold, beside 10,000 hot reads. p99 of writes / reads in ms: plain commands | 20 / 1 | 14 / **1.7** | 14 / **2.0**, 17 / **4.7**, 15 / **2.9** |
| the same in `MULTI` | 20 / 1 | 9.5 / **1.04** | **220 to 1,150** for both |
| the same in scripts that declare no keys | 20 / 1 | 10 / **1.4** | **150 to 530** for both |
| a board of 40 million (1.2 GB); 20,000 `ZINCRBY` and 20,000 ranks and pages a second: read p99, with `--warm-up 20` | 2 ms | 1.2 | **307, 14, 23** |
| 20,000 `game` operations a second and nothing else. p99 of reads / writes in ms | 5 / 20 | 0.4 / 1.3 | 0.6 / 2.1 |
| while a million keys expire together | 5 / 20 | 2.5 / 6.5 | **6.7** / 14 |
| during a full `SCAN` | 5 / 20 | 0.5 / 1.5 | 0.6 / 2.0 |
| during `RENAME` and `DEL` of a hash of 2 million, which take 1 to 3 ms | 5 / 20 | 1.4 / 3.0 | 2.4 / 4.5 |
| plain `GET` and `SET` during `FLUSHALL` | 5 / 20 | 0.2 / 2.0 | 0.4 / 4.7 |
| a script adds 100,000 members: the longest wait of other clients | no lease lost | 90 ms | 170 ms |
| a script changes 100,000 cold keys: the same | no lease lost | 180 ms | 300 ms; its client got `TRYAGAIN` |
| a script far over the work limit is refused after | quickly | 0.2 s | 0.4 s |

Misses are in bold. Those of hundreds of milliseconds are backlogs: the node was using 1.6 to 2.0 of its 2 cores. No lease was lost.
After the expiry, the `SCAN` and the `DEL`, all of 20,000 hot keys were still in memory. Disk use went from 580 to 300 MB within
40 s of the `DEL`, and to 8 MB within 10 s of `FLUSHALL`. With `--memory 8gb` and a million players, all equally likely, the cache
grew to 4.2 GB and evicted nothing. Once the keys had been read, 1.4 million commands made 6 disk reads.

#### Beside Kvrocks and Valkey

Thousands of operations a second on 128 connections without pipelining, one run each, on the fast machine while it was busy (load
average 40 to 70) unless marked. Kvrocks 2.14 has the same cores and memory, and does not sync its writes. Valkey 9.1 has the same
cores, all the memory that it wants, and saves nothing. Lockstep's writes wait for a majority's disks.

| work | Lockstep | Kvrocks | Valkey |
| --- | --- | --- | --- |
| 40 million small keys: space taken | 1.5 GB of disk | 1.0 GB of disk | 2.2 GB of memory |
| `GET` of any of them | 61, at 0.97 disk reads each | 25 | 137 |
| `GET` of absent keys | 119, at 0.009 | 120 | 125 |
| serving again after `kill -9` | 0.24 s | | |
| the board of 40 million | 1.2 GB of disk | scans for each rank | 2.7 GB of memory |
| on 10 million elements / on 10,000¹: `HGET` | 124 / 134 | 51 / 71 | 120 / 116 |
| `HSET` | 49 / 52 | 27 / 103 | 107 / 119 |
| `SISMEMBER` | 146 / 138 | 85 / 71 | 116 / 91 |
| `SREM` and `SADD` | 50 / 49 | 50 / 82 | 103 / 80 |
| `LINDEX` | 129 / 137 | 97 / 149 | 58 / 104 |
| `LSET` | 65 / 58 | 27 / 176 | 69 / 107 |
| slowest write while a hash, a set and a list grow to 10 million, pipelined¹ | 111, 34, 8 ms | 270, 244, 188 ms | 30, 21, 12 ms |

¹ Lockstep on the slow machine, so compare each system with itself.

#### Large values for an hour

3,000 values of 100 to 300 KB, with 100 rewrites and 100 reads a second, on the fast machine while it was busy (load average 43).

```sh
tools/standin.py --dir DIR --cores 0-3 --nodes 1 --replicas 1 --replica-cores 1 --players 3000 \
  --load-args '--save-min 100kb --save-max 300kb' -- --only get_save,set_save --write-share 0.5 --cold-share 1 --rate 200 --seconds 3600
```

Disk use peaked at 628 MB for about 570 MB of values, which compress a little under 2 times. The p99 was 5.7 ms for reads and
16 ms for writes. The goal of no stall over 100 ms was **missed** six times. Four stalls were of 0.1 to 0.5 s and held up only
writes. Two were of 7 to 8 s, while other work starved the machine and the load generator too. Those cost one lease, and 127 of
719,000 operations failed.
