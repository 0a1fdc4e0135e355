# What applying one write costs

[A later entry](apply-on-many-cores.md) goes on with the loop on many cores.

## The problem

Every node applies every write, so at 600,000 operations a second a microsecond of apply is a microsecond on each of a node's own operations. Client threads had made it worse: once any of them reads, a write copies what it changes
([9.9 to 13.7 µs](redesign-timings.md)). On real machines apply also stalled 150 to 600 times a second. **The aim was half the cost. We got 9%,** and a fifth more throughput on eight cores.

**Method.** The shared machine had a load over 100, and equal programs differed by a fifth from core to core. So two or three nodes applied one live log at the same moment: 40,000 writes of `game` a second, 200,000 players, a cache of 30 MB, 0.14 disk reads a write.
Each profile was scaled by the samples in code that had not changed. Those are single runs. The sum was then timed on a quiet machine.

## The roofline

For row `a50`, in µs a write. The floors are estimates.

| | before | after | floor | by what |
| --- | --- | --- | --- | --- |
| commands, apply, cache, libraries | 9.3-10.1 | 8.5-8.9 | 1.1, and 0.4 for memory | `snapshot_bench` with no reader, weighted by the mix; some 30 cache lines at the 12 ns of a miss that is fully overlapped |
| disk reads | 1.8-2.2 | 1.7-2.2 | 1.4 | 0.19 reads at 7.6 µs |
| checkpoints and merges | 1.5-2.3 | 1.2-2.0 | 1.2 | the least that we saw |
| sockets, scheduler and the rest | 2.6-3.4 | 2.6-3.2 | 0.8 | receiving the log |
| **in all** | **16.4-16.8** | **14.2-15.6** | **about 5** | |

The same instructions that take 1 µs in a tight loop take 9 here, and no function has over 7% of it. Nearly every sample is on the first touch of some line. That includes lines which every write uses, such as a space's size.
Our reading is that the loop works in bursts of some tens of writes, and finds the processor's caches cold at each. The machines have no counters to confirm it. So what counts is how many distinct lines a burst touches.

## Copying on write

It was 15% of the loop, and the copy itself was a tenth of that. The rest was taking a cold cell, its slab's header, and unlinking and freeing the old version about 130 KB later.

| option | extra time, against the unchanged code's 100 | kept |
| --- | --- | --- |
| as it was | 32, 38 | |
| Keep a few freed cells of each size, and free old versions right after a publication | 22 | yes |
| And prefetch the next such cell, since even those were cold by the next burst | 16 | yes |
| Edit in place unless a reader has announced that key; a reader that finds its key edited waits for the next publication | not built | A fence and a shared line for each write, and a wait in about 3% of reads, add up to much the same by our estimate. Reads would again wait for a loop that has lost its core |
| Readers check a version afterwards | not built | They would parse torn pages unless they copied each first, and there are eleven reads to a write |
| Publish less often | not built | A reply needs a publication, and nearly every burst has one |

So about half of the cost is gone, not all. Recycled cells take 1.1 MB at most, and count as holes. At first they did not, and compaction fell behind in a test.

On eight cores the lines are in other cores' caches. A plain prefetch gets only a shared copy, and with our target the compiler makes a plain one even when asked for a write, so we use `prefetchw`. Multiplexing clients also take a snapshot for most writes.
Each copied 2 KB of the catalog that no read uses, and searching them missed at every step. Those places had 4% of that loop; the change was not timed by itself.

## One prepare stage

The lookahead and the scouting each went through the queue in their own way, inside an applier that also scheduled, ran, charged and replayed. `Preparer` now does all work ahead of a logged operation.

| change | result |
| --- | --- |
| Decode once, and keep the result | **No gain.** Decoding had 838 samples before and 871 after: each kept operation was ten cold lines, which cost more than decoding twice into a warm one. It now lies in one prefetched piece. It stays because the executor is simpler for it |
| Hash and look up once | Not built. All hashing of names is 0.7% of the loop, a second probe is warm, and any write may move the item in between |
| Mark what a lookup finds, so that eviction passes over it once | 18 stalls to 0 in a test of 12,000 writes |
| Start an entry's reads as it arrives, and submit them before the slice | 35 stalls in 10,000 writes to 1, with 1 ms reads |

**That last count flatters.** Most of those stalls were only the first cold write of a burst, and apply still waits for its read; `apply_wait_us` shows that time. In `cold_bench`, where processors take no time, latency is the same either way,
and is at its floor: with 1 ms reads the median is 1.0 ms and p99 1.5. The real gain is that the disk works during a slice, and that a read which apply waits for is no longer held back for a batch.

In `cold_bench`, not revisiting operations after a stall raised the longest wait from 2.0 to 2.6 ms, so that stays.

## On a quiet machine

Three runs by turns, `make quick-build`, with all of the above but the smaller snapshot.

| | before | after |
| --- | --- | --- |
| `a50`, µs a write | 16.7, 16.8, 16.4 | 14.2, 15.4, 15.6 |
| its write median, ms | 7.7, 4.8, 4.9 | 6.9, 4.7, 4.8 |
| its write p99 | 25.6, 8.1, 12.0 | 12.5, 7.4, 8.6 |
| `mux8`, thousands a second | 1,062, 768, 899 | 1,084, 1,023, 1,175 |

The first pair ran just after the load, and 1,340 and 1,722 operations failed in it. That was not traced. In two of the older `mux8` runs the disk took twice as much of the loop, which may not be the program's doing.

## What was left, and why

- **The dry run before a write is logged** stays apart. It runs on one node, may take seconds, and decides what is logged. Prepare runs on all, and decides nothing. They share the runner and the holds.
- **Pins** stay. The pinned views of 0.4.0 have become snapshots. What is still called a pin keeps a record in memory, which a snapshot does not do and cannot within its budget. Their table is about 1% of the loop.
- **Speculative apply** would not help two cores, which are both full. On eight the loop is the limit, but the commands are a small part of it. Installing versions and answering would stay serial, and [a thread that only ran them dry](prepare.md) saved nothing.
- **Taking several writes down a tree together.** Looking up pages is the largest single item, 6%. But a batch has about five such writes, and the prefetches for keys already cost 0.3 µs each. We estimate a net 1.5%.
- **Longer bursts** are the likeliest large gain, and are untried. They would cost each write its share of the wait.
