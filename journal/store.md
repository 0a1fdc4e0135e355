# The store: our own sorted runs instead of RocksDB

All timings here come from a shared 32-core machine whose load average ran from 10 to over 100, on one shared virtual
disk. CPU, bytes and counts held steady between runs. **Latencies did not**, and none below is a clean figure.

## The problem

At the goal a node has 256 MB and 2 cores, holds about 9 million records (3.2 GB), serves 30,000 cold reads a second
and takes 25,000 to 50,000 changed records a second. The same store must index 40 million small keys in that memory.
The starting design expected RocksDB to cost a core, and a hash-indexed value log to run out of memory at 15 million keys.

`store_bench` makes that traffic: uniform reads, skewed writes folded within a batch as the cache folds them, tree
pages, values that compress about twice, every answer checked. It ran in a 256 MB cgroup on 2 cores.

## Three stores on the same traffic

RocksDB 7.8 had direct I/O, LZ4, 2 KB blocks, 10-bit Bloom filters, no block cache and 12 reader threads. It cannot
take spills, so all three got 28 MB batches. Each run lasted 150 s, straight after its load.

| | RocksDB, memtable | RocksDB, ingested files | ours |
| --- | --- | --- | --- |
| load of 3,253 MB: seconds, CPU seconds | 47, 50 | 12, 21 (compaction left undone) | 16, 12 |
| cores on the loop, the generator included | 0.35 | 0.34 | 0.39 |
| cores on other threads | 1.28 | 1.21 | **0.07** |
| written to disk for 18 MB/s of changes | 63 MB/s | 54 MB/s, plus the ingested files | 35 MB/s |
| read p50, p99 | 1.3 ms, 481 ms | 0.6 ms, 455 ms | 0.17 ms, 1.2 ms |
| longest batch | 13.2 s | 2.2 s | 0.3 s |
| the cgroup's peak | 148 MB | 92 MB | 47 MB |
| most disk used | 2,523 MB | 2,548 MB | 3,014 MB |
| load average at the end | 25 | 32 | 13 |

Ours ran at a quieter moment, and RocksDB began with compaction owed, so the latency rows flatter ours. A second
ingest run, given 45 s to settle first, met a load of 80 and managed only 23,500 reads a second; it settles nothing.
The CPU gap is too wide for either to explain. Our run held no merge of everything; later runs that did took 0.11 to
0.19 cores. RocksDB uses less disk, because it compresses whole blocks and keeps less garbage.

**Memtable against ingested files:** ingesting won, with 56 MB less memory and no long stall, but nothing slowed its
writes while files piled up. After the load, half of all absent keys passed some file's filter.

Both are in history: added in a49ffbc, runnable beside ours at 971689e (`store_bench --engine ingest|memtable|runs`),
removed in 8564baa.

Two things went wrong with RocksDB, both our doing or found by our suite:
- A snapshot taken after a first ingested file lost records once later files arrived. We blamed range deletions and
  were wrong. One ordinary write at creation cured it, so the cause seems to be a snapshot at sequence number 0.
- To keep a checkpoint in one memtable we set its limit to 32 GB. That one ordinary write then made RocksDB reserve
  35 GB for its log, which filled the shared disk twice.

## The design

Keys arrive ordered by hash, so they are evenly spread, and that does most of the work. The sorted list of each
record's first few hash bits, Elias-Fano coded, is a filter; the position of a match is the record's number; two more
such lists turn that into a block of about 1.5 KB. It is built in one pass as records stream by. It costs 1.3 bytes a
record for small keys and 1.8 for the game's, and a cold read is one disk read of a few sectors.

A batch becomes a run. A merge takes the newest few runs, and copies records without decoding values. It advances a
table at a time and frees its inputs as it goes. Garbage is estimated by looking up each run's sampled hashes in the
newer runs, which needs no bookkeeping and survives restarts. Spilled runs are never merged with checkpointed ones, so
the manifest can be saved after any step.

Considered and not built: an exact index of recent writes, at about 8 bytes a record, with each range merged straight
into its base. It cannot drop an overwritten entry safely from a fingerprint alone, and merging small runs with each
other removes hot duplicates before they ever reach the base.

## What measuring changed

**The index was too slow for many runs.** We guessed 0.5 µs a lookup. An absent key took 2.1 to 2.8 µs, and lookups a
third of the benchmark's CPU: three dependent cache misses in each of some 15 runs. Newer runs now have a one-word
Bloom filter in front, and all runs' loads are prefetched together. An absent key takes 0.5 µs, name and hash included.

**Filter bits.** With 5 bits behind that Bloom filter, 2.9% of absent keys reached the disk on 40 million keys. With
7, as in the oldest run, it is 1.1%.

**Compression,** 170 s each, changing only the least size compressed:

| | LZ4 for each value | none |
| --- | --- | --- |
| cores on other threads | 0.113 | 0.099 |
| written to disk | 43 MB/s | 71 MB/s |
| most disk used | 3,124 MB | 4,483 MB |

Disk bandwidth is scarcer than a hundredth of a core, so values are compressed.

**Pacing took four tries.** Each write puts the merges under way in debt by a multiple of its size.
1. At first a write that found the store behind waited for the whole debt. It now waits only for its own share.
2. A quarter of batches still found it behind. We blamed garbage and moved its thresholds, to no effect. Printing the
   reason showed the count of runs: lazy merges kept so many inputs alive that they alone passed the limit.
3. We then blamed the busy machine. The simulator, at 1/16 scale with uniform writes, showed the same, and let us compare:

   | multiple, seconds to pay, runs before a forced merge | 2.2 GB at 15 MB/s: mean runs, written ÷ taken in, peak ÷ live | 325 MB at 21 MB/s: batches behind, peak ÷ live |
   | --- | --- | --- |
   | 4, 2, 18 | 38, 4.75, 1.68 | 33%, 1.97 |
   | 6, 1, 12 | 28, 5.08, 1.55 | 5%, 1.87 |
   | **the same, doubled past 55% garbage** | 28, 5.08, 1.55 | 1%, 1.84 |
   | 8, 1, 12 | 25, 5.08, 1.54 | 1%, 1.81 |
   | 12, 1, 18 | 24, 4.94, 1.53 | 0%, 1.78 |

   We took the gentlest pace that keeps up, since merges compete with reads. Uniform writes are the worst case: the
   game's skewed ones write about 3 times their compressed size.
4. On a starved machine a write still waited up to 4.8 s, applying paused, and the lease ran out. A wait now ends after
   60 to 240 ms, unless the disk is full or there are 160 runs.

**Priority.** With the writer of batches at low priority, a batch took up to 2.6 s on busy cores; at normal priority,
up to 0.9 s in the same work. Where we timed a slow batch, it had 25 ms of CPU and waited 124 ms for a core. It now runs
at normal priority, as do merges once they fall behind.

**Removing files** waits for the disk's TRIM on this file system, and batches queued behind it. We gave it its own thread,
which was not enough: it stalls the whole disk. [stalls.md](stalls.md) has the cure, and the present pace of merges.

**Lookups** are 4% of a node at the goal's rate. Keeping each run's Bloom filters beside its search keys, so that a lookup
passes a run without touching its segment, changed nothing that we could see: 10 to 12% of user time either way, on three nodes
each, side by side. It is not in the code.

## On a real node

One node in a 256 MB cgroup, before the last two changes of pacing unless said.

| work | result |
| --- | --- |
| `game`, a million players, half writes, 52,000 operations a second achieved | store threads 0.04 cores; store code 3% of the node's samples on the loop; 14 MB of index; 2.7 GB on disk |
| 40 million keys of 24 bytes | 65 MB of index in mid-merge; 1.00 disk reads for a cold GET, 0.011 for an absent key; the whole cluster stopped and served again in 1.5 s; the store alone opens in 0.16 s |
| 5,000 values of 200 KB, 150 rewrites a second for 3 minutes | peak disk 923 MB, and 994 MB after the third change, for 954 MB of values that take about 500 MB compressed |

On a nearly full disk, each leg of a merge waited until the manifest had been saved and the last leg's inputs removed: four syncs for
128 KB on a disk of 16 MB, with the removal at low priority. Rewriting 7 MB then took over 2 s on a busy machine. While a write waits, legs now run
ahead to 29/32 of the disk, and removals are prompt. Side by side at a load average of 59, the test of that failed 7 of 8 runs before and
none of 8 after, but once in a later run: the margin is thin. A thread of their own for manifests made no difference in seven runs each.

## Misses and what is left

- "No stall over 100 ms" with large values is **not shown**. Writes paused for up to 5.3 s at a load average of 107,
  before waits were capped; and the run lasted 3 minutes, not an hour. It needs a quiet machine.
- Against the compressed size, disk use peaked at 1.9 to 2.0 times on that small data, and 1.4 to 1.7 times on 1 to 2 GB.
  The margin under twice is thin for a few hundred MB of values that do not compress.
- Loading 40 million keys killed the node for memory once, while writes were stalled for seconds. A second load, with
  the writer at normal priority, finished with a peak of 261 MB resident. [What is known of it](#the-node-that-was-killed-at-40-million-keys) is below. A third, at
  c55c614, finished at 209,000 keys a second with a peak of 247 MB; none of its slow batches had waited for merges.
- A merge interrupted by a restart is whole but starts again from the first key. At 3 TB that can waste an hour of
  background work. Indexes also load on one thread, which by extrapolation takes a minute or so there. [36 GB](../docs/reference/scaling.md) is the most that was run.
- If nothing can be freed, a write goes ahead past `--disk`. The limit on stored data, applied through the log, is what prevents that.

## The node that was killed at 40 million keys

That build and its logs are gone, so we made the conditions again: keys of 24 bytes with values of one, loaded as fast as one client could, into a node in a cgroup of 256 MB whose writes to disk
stood still for 5 s in every 20. One run each:

| | result |
| --- | --- |
| 0.2.0 | killed for memory at 1.9 million keys |
| this release | all 40 million in 263 s, with 77 MB of store memory. The peak was 234 MB resident, and did not move after 8 million. The cgroup's was 228 MB |

So the likely cause is the one that [memory.md](memory.md#bounds-that-do-not-depend-on-sampling) lists first: the whole cache could be changed records, which cannot leave, and writing each takes 40 bytes more. That was mended in 0.3.0,
after the kill. The [index](bugs/index-outgrows-the-memory.md) fits less well, since that load replaced nothing. This shows that such a load killed an old build and does not kill this one. It does not prove what happened then.

## What a cold read costs

On twelve virtual machines at 75,000 operations a second, submitting disk reads was 15% of a node, and the index 4 to 7%.

**Submitting.** Random reads of 2 KB through io_uring, in microseconds of the submitting thread for each read, on a busy virtual machine:

| reads in one submission | 1 | 2 | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- | --- | --- |
| plain | 36.5 | 19.9 | 13.5 | 9.7 | 8.5 | 6.9 |
| into registered memory | 33.8 | 18.1 | 12.3 | 9.2 | 7.3 | 6.0 |
| from registered files | 36.2 | 20.4 | 13.4 | 10.0 | 8.4 | 7.0 |

So a submission costs 30 µs there, mostly the doorbell, and a read 6; a node's submissions held 2 to 4 reads. Registered files gain nothing,
and are not used. Short reads now go through registered memory, and a busy node spaces its submissions 400 µs apart. That would slow a chain of
dependent reads, so it does not apply while reads come one after another, nor to those that apply is waiting for. At 10,000 reads a second
a spacing of 300 µs took a submission from 2.4 reads to 3.7, and submitting from 12.7% of the node's samples to 10.1%; at 20,000, 500 µs took it from 3.9 to
about 11. Those are single runs on a busy disk, and four runs at the higher rate could not tell the total times apart.

**The index** waits for memory. A lookup passed about 21 runs, nearly all a few seconds old, and loaded a filter word from each.
`Recency` was one filter of batch numbers that ruled most of them out. By itself it did almost nothing: samples in the index fell from 3,478 to
3,294, since the runs' share fell by a quarter and its own load, which all the others now waited for, took that back. We then overlapped its load
with the oldest run's, and had keys that are warmed together start their loads together. Separate runs disagreed on the result, so one node
took turns among the three ways every 2,000 reads, and timed the index alone:

| thousands of cycles for each cold read, on a machine short of cache | as it was | with `Recency` | and warmed together |
| --- | --- | --- | --- |
| `game` with half writes, 12 to 16 runs; mean of 4 spells | 18.5 | 19.3 | 19.0 |
| cold `HINCRBY`, pipelined, 19 to 24 runs; mean of 6 | 13.5 | 15.8 | 14.1 |

It gained nothing and took 2 MB, so it was taken out again; it is in 640822b. We next blamed the dozen separate arrays that a lookup in the oldest run touches, each
on a page of its own, and put each sequence in one allocation for half of the hashes. That half was 8 to 18% slower in all 11 spells, perhaps because
the small arrays of marks had shared pages with each other. The index is as it was.

**Merges** write about twice what the batches do in a steady state, and we found no cheaper policy. About 40% of their time was in system
calls, and each table began with three short reads of every input. They now begin with long ones: 5,597 samples against 4,756, side by side.

### Together, and in longer calls

Those trials all kept one lookup at a time, and each miss was looked up twice: once to learn whether the store may hold the key, and once to read it. Now a turn's
reads pass all runs' filters together, a step at a time, so that their loads overlap. And the cache stops asking while nearly all keys are found: a key
that proves absent then costs a second run of its transaction, and no disk read. One absent key in 17 turns the asking on again.

A blocking call cost its thread 210 to 240 µs on this virtual machine, for 64 KB or 256; and 360 for 1 MB, or 230 from huge pages. So merges are priced by their calls. Each table
of a merge began by reading again from every input. The buffers now pass from one table to the next, are shared out by the square root of each run's size, which makes the reads fewest,
and go up to 1 MB, as writes do. A cold read may wait behind such a call.

Two nodes of one cluster side by side, with a million players and a merge of everything under way, on a busy machine. One run each:

| | before | after |
| --- | --- | --- |
| the index, as a share of the node's samples | 6.4% | 2.9% |
| merging 52 MB/s: hundredths of a core in the kernel, and outside it | 7.5, 6.1 | 4.2, 6.8 |
| the whole node, at 21,000 applied writes a second | 88 | 79 |

Equal builds differed by 1% in such a run. Prefetching the next block took a merge's checksums from 2.6% of the node to 1.3%, but the time outside the kernel did not fall in the
second run. Prefetching a batch's items moved its wait into the prefetches themselves, and gained little. Submitting reads, at 8% of a node, is as it was.

We took 50 MB/s for the steady rate of writing until we logged the merges. Each restart had begun the merge of everything again. In 15 s with hardly any merging, the same load wrote 13 MB/s. The mean over many minutes was not measured.
