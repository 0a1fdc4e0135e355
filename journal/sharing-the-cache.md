# Sharing the cache, and taking its work off the loop

**We set out to halve the cache's time, and cut it by about a tenth.** (With fewer dry runs and cheaper edits, which came at the same time, it fell from 4.2 µs to 2.9.) The loop also loses a sixth of its time where a node has four cores. Key locks stay, and so do snapshots, each for its own job.

All runs are of one node of twelve in 256 MB, a development build, 10 s after 20 s, on a machine that others kept busy. Times are shares of a profile. The same program differs by up to a tenth between two runs,
so where it matters we give *cache work*: the samples of the cache, the transaction, copying and allocating on the serving threads, over those of commands, trees and parsing in the same run.

## Where the time went

At 90,000 multiplexed operations a second the cache took 4.2 µs of 18.7. A load that misses the processor's cache took 175 ns there, or 140 from a huge page, so that is some 25 misses.

| on the loop | µs | what it touches |
| --- | --- | --- |
| lookups | 1.1 | a part, a cell and an item, each after the other. Keys are prefetched. Of the probes' time, 62% was for pages of trees, which were not |
| old versions | 1.1 | a new item, a version, the cell twice, a place in a queue and one in a list of changes |
| loads and evictions | 0.6 | at each of two or three steps, a header, a ghost, a cell, a part, a pin and a place in each list of changes |
| the store's reads, which that figure leaves out | 1.4 | filters, index, kernel, checksum, LZ4 |

Client threads had 0.8 µs more. No single wait had over 0.25.

## Key locks or published snapshots

[They had timed alike](edits-in-place.md#what-the-clock-shows), but by a node's whole time, whose noise is larger than the difference. One program ran both, chosen by a switch that was not kept.

| | cache work, locks | snapshots | `cache` and `libraries`, µs, locks | snapshots |
| --- | --- | --- | --- | --- |
| pooled, 60,000; one run each | 1.62 | 1.90 | 5.6 | 6.4 |
| multiplexed, 80,000; three runs and one | 1.57, 1.79, 1.68 | 1.86 | 5.4 in the first | 5.8 |

**Locks win by about 0.7 µs with pooled clients.** With multiplexing ones the gain is near the noise, since a read between two writes is lent a snapshot, and one is always out.
We also counted what had been left open: under locks the publisher went back to snapshots for none of some 6 million operations. At most 19 reads in 4,096 operations were turned away, and it takes 33.

So the ordinary path never publishes a snapshot. We kept that mode all the same. It is ten lines on top of what long reads need anyway, and without it a long commit would stop every thread's reads.

A reader's failed check noted the writer's alert as seen, so a second check passed. Every caller remembered the first answer, so no read went wrong. It is mended, and `key_locks_test.cc` holds it.

## What was kept

| change | by itself |
| --- | --- |
| An item has the mark of its list of changes; a table's parts are apart from their counts; evictions go in prefetched batches; a load pins nothing unless a write overtakes it; a pipeline prefetches its keys' locks | Together with the next row, and with the edits that lost below: cache work 1.89 to 1.67, and the loop's cache 2.6 to 2.3 µs. They were not timed one by one |
| A client thread's cold records lie in shared blocks | Two or three allocations fewer for each. Its functions' samples hardly fell: they wait for the same lines |
| **The loop's disk reads on a thread of their own,** from four cores on | See below |
| `Cache::read_ahead`, which needs no transaction and no hold | Not timed here |

| four cores | the loop, cores | the new thread |
| --- | --- | --- |
| 120,000 writes of others, by turns | 0.72 and 0.71, then **0.59 and 0.62** | 0.19, 0.20 |
| 100,000 multiplexed | 0.78, then **0.70** | 0.16 |

So it costs 0.08 of a core in all, for waking and posting, which is why two cores do without it. A lone read stays on the loop, so a quiet node is no slower.
The thread belongs to the store, so the cache's rules for loads did not change. Its first timing showed no gain because it never ran: the gate around the store said that there was one core.

A record that a queued write awaits got one more turn in the spare queue, which is no time at all while spills have that queue's room. Batches showed that, in a test. It now gets a second probation.

## What lost

**Edits in place beside a snapshot** (12c76c71). The snapshot got a copy, and the record stayed where it was, unless a count showed a reader of some snapshot. That spares the queue, the list of changes, and the readers' lines of a page.
In three pairs at 80,000 multiplexed, the loop's cache had 1,852, 1,906 and 2,063 samples with it, and 1,762, 1,826 and 1,913 without. Cache work was 1.57, 1.79 and 1.68 against 1.69, 1.73 and 1.70.
The fence between linking the copy and reading the count had 41 samples, about what the queue saved; we did not account for the rest. We had expected 0.3 µs.

These were reasoned about and not built:

| option | why not |
| --- | --- |
| shards that any thread fills and evicts, or cells lent to threads | After the store's reads, adopting and evicting are by estimate 6% of the loop. A lent cell spares only its copy, about 2%, and must outlive a replaced cache and not block compaction |
| old versions only of keys that a waiting read names | The board is always named, and by estimate has half of the copies. Each read would pay two contended lines |
| undo records in place of old versions | A second mechanism beside the one that long reads need |
| the index's cells in huge pages | By the figures above a fifth of a cell's miss, about 0.2 µs, and only while a part fits in a slab |
| smaller headers, or less headroom | [A model](memory.md#how-far-a-policy-can-go) gives 1.5 and 3% of the misses |

## What is left

A lookup is two misses, and an operation makes about six lookups. Only prefetching across operations hides those, and a page's name is known only once its parent has been read.
