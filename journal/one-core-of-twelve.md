# One core as a node of twelve

**The problem.** Twelve one-core nodes should hold 600,000 multiplexed operations a second, and [they hold about 480,000](tail-of-a-busy-node.md). Each has 20 µs for one of its own operations and one of the cluster's writes.
We needed a quarter less processor time, and **found about a twentieth.**

**Method.** The machine was crowded, and lost 8 to 11% of its time to its host. So two nodes, one of each build, applied one log at the same moment, shared one generator's connections, and swapped cores every 50 ms.
Each had a million players in 256 MB, files on tmpfs, 1 ms reads and `-O2`, at 25,000 a second unless we say otherwise. None of these runs kept the latency limit.
The method understates a gain, since a faster loop takes shorter turns, and those cost more for each operation.

## Where the core goes

At 35,000 a second the loop took 77% of the core, the kernel's disk reads 7%, spills and checkpoints 7%, and merges 1%. A large merge takes 8% while it lasts.

| of the loop, from 1,035 call stacks | % |
| --- | --- |
| the node's own reads: parsing, trials and replies | 19 |
| confirming or repeating those reads between writes. A third are repeated, and nearly half in a backlog | 6 |
| applying writes, of which `ZINCRBY` is a quarter | 22 |
| preparing them, of which dry runs are a third | 8 |
| 13,000 disk reads a second: filters, submitting, checking and installing | 17 |
| sockets and epoll | 17 |
| the rest | 11 |

By the workload's definition about 11,000 of those disk reads are first reads, so a better cache has little to save. Nor is a value compressed twice, as we had thought: merges copy its bytes.
About 200,000 distinct records change in 10 s, by our estimate, and that accounts for what is written.

The [roofline of a write](cost-of-apply.md#the-roofline) is about 5 µs. With 1 µs for a multiplexed read and 0.8 for its share of the disk, that is 7 of the 20. The rest is spread thinly: the 90 costliest instructions have a quarter of the samples.
Many of those are *prefetches*, which wait only for the page tables.

## Indexes in huge pages

[The cache's slabs had huge pages](huge-pages.md) already. Its hash table, its queues and the store's index did not.

| | the loop's time, new over old | kept |
| --- | --- | --- |
| all of the allocator's memory, never given back: the upper bound | 0.92, 0.94 | It took 23 and 68 MB more |
| an arena for indexes | 0.99 | The allocator grew it by 2.5, 3 and 3.5 MB, so a fifth of it lay in no whole huge page |
| **the same, cut from one range end to end** | 0.97 while serving 2% more commands; with places swapped, 0.98 while serving 8% more | no: f2b107c4, taken out in c37baa0e |

The six functions that touch those indexes most fell from 12.3 to 9.6% and from 14.6 to 11.2% of the old loop's samples. The cache was 7 and 0 MB smaller in those two runs, and disk reads were 6% more and 1% fewer.

It went because one of its own tests failed in a full run: 112 MB of free pages had not gone back after 30 s. We did not find out why. It worked as follows.

- The first 4 MB of indexes are ordinary memory, so a small node wastes nothing.
- The arena keeps free pages up to 2 MB and an eighth of what it uses, since giving one back splits its huge page. Past that it gives them back as the rest of the heap does.
  The kernel may later fill such a page again, so the arena is bounded only by its greatest size so far. The node measures that memory like any other.
- Whichever thread first touches a huge page waits for it, the loop too. That happens once for each 2 MB by which indexes grow, which is about 100,000 more cached records.
- We did not put the table's parts into the cache's slabs, as that ends at 8 KB a part and so would help no large node.

## A second checkpoint in every 10 seconds

A node made a checkpoint after 5 s of applying, to bound the replay of costly writes. But here ordinary writes keep apply busy for over half of the time, so each audit's checkpoint had another before it, which wrote the hot records again.
Each operation now has 6 µs that do not count. At 36,500 writes a second, with apply 55% busy, the node wrote 13.4 MB/s against 14.4, in one run of 40 s. A busier node should gain more, as its two checkpoints lay further apart.
The price is that such a node may replay 10 s of the log after a crash, as an idler one always has.

## Smaller things

One run of 40 s at 36,500, in samples out of 72,000.

| change | before | after | kept |
| --- | --- | --- | --- |
| Shrink the tables of pins and loads after a burst | 1,122 | 746 | yes |
| Fetch a queued operation's hold with its keys | 144 | 69 | yes |
| Fetch both leaves of a moved score at once in its dry run | 7,280 | 7,862 | No. It is the commit "Try fetching both leaves of a moved score in a dry run" |

## What is left

We estimate each of these at 1 to 3%: taking several writes down a tree together, dry runs of `SET` that copy nothing, huge pages for the last fifth of the slabs, and a slower pace for merges of everything.
Two cores at 100,000 have the same budget for each operation, and were not traced.
