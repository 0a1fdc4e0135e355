# Catching up took up to a minute on a busy disk

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** With four clusters on one disk, a node that had to copy 16 to 275 MB from its peers served after 15 to 69 s, where 15 are
promised. One fetch moved 1 MB in 11 s. With files in memory, or on a quiet disk, the same runs held.

**Measuring.** That disk took about 6 ms for a read of any size. Beside a neighbour that writes, syncs and deletes, 32 readers got 16 times as
many reads done as one. So what counts is how many waits for the disk follow one another, and hardly the bytes. To repeat it, a preloaded
library added 6 ms to each read and write of a node, and 25 ms to each sync, and counted the calls by thread.

A donor of 26 MB had made 3,750 reads of 28 KB on average, one after another. It was no regression: there 0.3.0 took 32 and 38 s, where the
program before this fix took 19 and 29 s. Reading one chunk at a time, and the donor's priority, were wrong guesses.

**Causes.**

1. Each donor gave eight slices of the hashes. A slice seeks in every space and every run, and each seek starts with reads of 8 KB. The receiver
   does the same in its old copy. The slices' batches also overlap in its store, which then has to merge them.
2. A scan read its runs one at a time, through 1 MB of buffers for all. Without any seek, 11 runs of 350 MB still take about 2,800 reads.
3. Merges read in the same way, and writes wait for them. So a node applied the log's tail at 5 MB a second, hardly faster than it grew.
4. Opening the store read the index of each of its 140 tables in turn, twice in a catch-up. Each megabyte of the tail took two syncs.

**What it needs.** With 2 MB of buffer, 275 MB are 140 waits on each side, whatever the number of runs. Writing them in pieces of 1 MB is 400.

**Fix.** Scans and merges read ahead in all their runs at once (`store::ReadAhead`, on `Disk::overlap`), so they wait once a buffer. Data under
512 MB comes in one slice from the first donor to offer it, unpaced, while the others stand by. The receiver's batches then follow each other in key
order and form one run. Indexes are read together, and the tail is written directly and never synced, since it does not outlast the process.

A donor whose disk hung kept its slice for ever, since its heartbeats went on. One that owes a message is now given up after 3 s, or 30 s on large
data, and the time doubles whenever that ends a fetch. The messages are unchanged.

| 275 MB, 64 MB of memory, 4 MB of writes a second, that slowed disk; seconds until it takes a write | old copy | empty disk |
| --- | --- | --- |
| before | 52.5 | 21.9 |
| one slice; scans read ahead | 42.4, of which 27 for the tail | 10.1 |
| merges too, and writes of 1 MB | 7.9 | 8.6 |
| 64 KB on top of each run's share, not as its least | 4.4 | 6.8 |

One run each, on a busy machine. The last step halved the waits: with shares in exact proportion, one of the small runs was always out by chance.

**On busy cores** the fetch still took 15 s, of which the donor waited 3 for its disk. The receiver compared one chunk a job, so each 256 KB waited twice
for a core. That is from reading, and shown on simulated time: it now compares all that have come in one job.

**A bug that the fix made.** Nodes of 64 MB peaked at 66 to 69 MB under faults, where they had 48. Each piece that was read ahead had a new buffer, which the allocator
keeps for a while after it is freed; a piece was held until all of it was passed; and the runs' extras came on top of the buffer. Now each run has one
buffer, which it keeps. A snapshot keeps two walks at most, a single slice is written in batches of 4 MB, and a node without a copy has its allocator
give back what is free. The same run then peaked at 55 MB.

That in turn took the extras out of the buffer, so with dozens of runs nothing was left for the largest, and a fetch waited 3,700 times, for 29 s. We first blamed
busy cores; the count of waits showed otherwise. The whole buffer now goes by size, with the extras on top (`Scan.ManySmallRunsLeaveTheLargestItsShareOfASmallBuffer`).

**Tests.** `ThreeNodes.OneWithAnOldOrEmptyDiskCatchesUpInTimeThoughAllDisksAreSlow`, `OneTurnsToAnotherPeerWhenItsDonorsDiskHangs`,
`CatchUp.SmallDataComesQuicklyThoughEachThreadWaitsLongForACore`, `Scan.WaitsForTheDiskAboutOnceAMegabyteHoweverManyTheRuns` and `Scan.AllocatesItsBuffersOnce`.

**Cost.** A scan holds a 32nd of the memory, 4 MB at most, where it held 1 MB. Scans and merges copy their bytes once more. While the disk takes over
1 ms, each wait starts up to 23 short threads. One donor bears all of a small copy, and if it fails another starts from the beginning.

**What was left.** Under the heavy load of the cold scenarios the log's tail still took too long, and scans waited more often than they had to:
[a node that returns under heavy writes](returning-node-never-closes-in.md).

**Not taken.** Only larger buffers: the reads fall in proportion, and a node of 64 MB has no room for enough. Slices in key order: a new
message, and it leaves causes 2 and 3. A ring for each worker: it needs the threads as a fallback anyway, and cannot open or remove files as simply.
