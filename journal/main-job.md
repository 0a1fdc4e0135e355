# Where a node's microseconds go

The goal is 1,200,000 `game` operations a second on 12 nodes of 2 cores: 100,000 requests and 100,000 applied writes on
each. [performance.md](../docs/performance.md) has the figures; this is how we followed the bottleneck.

## The machines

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

## The table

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

## What we changed, in order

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

## What limits it: the slowest machine's memory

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

## Wrong guesses

- That apply or parsing would be the largest item. The server and its parser are 1.5% of a node; the kernel is over half.
- That fetching keys across connections would pay ([pipelines.md](pipelines.md)).
- That the limit would be processor time alone. With 128 connections and no pipelining, each write holds a connection for its
  whole trip, so at 10 ms a write and 8,300 writes a second a node has lost two thirds of its connections to them.
- That checkpoints set the tail. Removing files did.
- That 30 seconds within the limits says much about 10 minutes.

## Next

A [second way for proposals](detour.md) would take most of the p99.9. What is left of the processor's time is spread thin: registered files and buffers for disk reads, and calls that skip the C library's cancellation, are
about 1% each. A node in a slow phase is short by 10 to 20%. It could put off merges, which is up to 5%, and look up several
operations' tree pages together.
