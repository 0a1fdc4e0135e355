# What a cold record costs, from miss to eviction

**We set out to save 2.5 µs an operation, and saved about 0.3.** The one design that could save more worked, and was taken out because it weakens the audits.
A cold `GET` still takes about 15,700 instructions, where the aim was 8,000.

All runs are of one node of twelve in 256 MB, with multiplexing clients, on a machine that others kept very busy. Each took 15 s, with a profile of 3 s. So times are shares of a profile, and **no gain has been shown in a node's rate.**

## Where the time goes

At 90,000 operations a second, with 0.28 disk reads each, in the release build of 1c7ae52f. Samples were traced to source lines through the inlining.

| | µs a read | µs an operation |
| --- | --- | --- |
| the kernel | 7.6 | 2.1 |
| of which the doorbell; cache misses on the file, its inode and its extents | 1.8; 2.2 | |
| finding the block: the runs' filters; three Elias-Fano lists; the table | 1.4; 1.4; 0.7 | 1.0 |
| checksum, search and LZ4 | 1.3 | 0.35 |
| evicting and compacting | about 1.5 | 0.4 |
| `ColdReads`, with its offers; the loop's `Load`s | about 0.5 each | 0.25 |

**A wrong guess** was that copies, allocations and the two mechanisms were the cost. The plan was to decompress into a slab cell lent by the loop, and to have one mechanism for all threads. All of that code has a quarter of a microsecond, so we did not rebuild it.
The rest is waiting for memory, and above all for the page tables: each further page that a read touches costs 30 to 60 ns even if it is prefetched.

## The kernel

A bare program read 2 KB from 400 files in batches of ten, and went through 1 MB of other memory between two batches. These are medians of 280 batches, in turns, in µs a read.

| | submitting | completing |
| --- | --- | --- |
| as a node does it | 6.1 | 0.7 |
| registered files | 6.2 | 0.7 |
| `DEFER_TASKRUN` | 5.6 | 0.8 |
| both, a registered ring, and buffers in a huge page | 6.5 | 0.7 |
| 512 bytes | 6.3 | 0.8 |
| 100 files; 30; one | 6.3; 5.7; 5.4 | 0.7; 0.6; 0.6 |
| batches of 3; of 30 | 10.4; 4.6 | 1.6; 0.5 |

So a batch costs 22 µs and a read 4, and no flag is outside the noise. Buffers were already registered, and `atime` off. Larger tables might save 0.15 µs an operation, and were not tried.

## What was kept

Development builds at 60,000 a second, old and new by turns. The new one also had the stream of the next section. These are percent of the samples of our own code on the serving threads, of which one is 0.13 µs an operation. The node's whole time was 20.0 and 22.9 µs before, and 21.6 and 23.8 after, with a slower disk and more steal.

| change | before | after | gain | what it costs |
| --- | --- | --- | --- | --- |
| **The cache's cells in huge pages** | 7.4, 7.5, 7.3 | 5.0, 5.4, 6.2 | 0.25 µs, or 0.15 since the waits for items rose by 0.8 | With the next row: 2 MB or so that is resident and unused, and at worst a twelfth of the memory beyond 64 MB |
| **The store's filters in huge pages** | 2.2, 2.1, 2.4 | 1.3, 1.0, 0.9 | 0.15 µs | |
| The test for an absent key goes through the `Locator` | | | Not timed. It had 14% of the loop in a load, passing each run twice by five dependent loads | |

[Huge pages for all of the heap](huge-pages.md) had shrunk the cache, because what is freed stays resident. Cells and filters are a twentieth of the memory, change size seldom, and are read at a random place by every lookup. So they get a few pages of their own.

**Prefetching a read's buffer** while the one before is decoded gained nothing: the prefetches had 97 samples, and the decoding lost about 20. Nor did prefetching each run's small directory before its filter.

## One stream for a segment's index

A segment has three Elias-Fano lists of three arrays each, so a lookup touches some ten pages. We kept them on disk, and in memory made one stream of bytes: the gap to each record's prefix, and after each block its length, with a directory for every 64 records or so. A lookup then touches three pages.

| | the lists | the stream |
| --- | --- | --- |
| percent of our samples, as above | 4.0, 3.8 | 2.6, 2.2, which is **0.2 µs less** |
| bits for a record of 40, 330 and 1,000 bytes | 10.3, 13.9, 23.0 | 11.2, 14.7, 25.2 |
| opening a table, ns a record | 0.2 to 0.4 | 7 to 15 |
| a lookup in a warm index, ns | 125 | 120 to 210 |

**It was taken out.** The larger index broke a test's bound on memory by 2%, and with records of 1,000 bytes it passes what the cluster's capacity counts on. A node with 3 TB would also take a minute or two more of processor time to start.
The code is in the commit before "Take the stream out of the segments again".

## Logging a write's record with it

Nearly half of the disk reads are for other nodes' writes, and every node reads the same record. So the node that takes a write read its records before proposing, for at most 3 ms, and logged those of up to 2 KB just ahead of it. The others put them in their caches.

It changed no replicated state. A changed record never leaves the cache before the store has it, so a cold one has been the same from the store's last write until now. If the sender's span and the receiver's overlap, their copies are equal.
Writes earned the bytes that could be logged, so the log at most doubled.

| 60,000 a second, one run each | disk reads a second | time that apply waited | µs an operation |
| --- | --- | --- | --- |
| without | 17,900 | 17% | 21.1 |
| with | 14,500 | 9% | 20.8 |

We had expected two fifths of the reads to go. But the stand-in's second node has 4 GB, so it sends a record only once. And the kernel's time hardly fell, since the batches only got smaller.

**It is not shipped.** A node whose record is silently wrong would hand it to all that have it cold, and the right copies would then be outvoted. Audits rest on each node computing its copy alone.
It would be safe if the index held a checksum of each record, at a byte or two each. It would also have to keep out of a purge, and of a replay that skips an operation.
The commit is "Log a write's cold records with it, so that only one node reads them". It has no tests of its own.

## A `SET` that does not read

A plain `SET` needs the old record's size for the counts, its place in the index of deadlines, and whether it has pages. An undo or an older snapshot needs its value. We found no way that is both exact and simple.

| option | why not |
| --- | --- |
| settle the counts when a merge meets the old record | Nodes merge at different times, and the counts decide refusals |
| keep the size and deadline of each cold key in memory | 8 bytes a key, which is four times the index |
| the node that takes the write logs them | One wrong copy spreads, as above, and snapshots lose the old value |

## What is left

- The number of batches: each one spared is worth five reads.
- Of 256 MB, the cache had 150, the store's index 30 and its buffers 9, the program's file 11, and the headroom 32. About 24 were the rest and the allocator's waste.
- A lookup still reads one word of each newer run's filter. One filter for several spills would spare most of those, about 0.1 µs.
