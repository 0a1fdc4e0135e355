# Large writes waited for merges that had had no time

**The problem.** Row `saves` reads and rewrites values of 20 to 280 KB at about a third of Valkey's rate. The plan was again to compress each value once and to copy it less.
But the node used only 1.3 of its 2 cores, and a write's p99 was 150 ms against a median of 13. So it was waiting for something, and saving processor time could not help yet.
The runs in the next two parts were on a busy machine with a shared disk and one log replica.

## What gained nothing

| two runs of 4 s | thousands a second | MB/s written by the store |
| --- | --- | --- |
| as it was | 11.9, 11.3 | 248, 254 |
| LZ4's acceleration at 16 in place of 2 | 11.0, 12.2 | 250, 275 |
| merges start no threads for their reads, which took 3.5% of the time | 11.3, 11.3 | 253, 258 |
| a checkpoint after 256 MB of spills in place of 16 | 11.3, 11.5 | 225, 219 |

## The cause

A log of the store's writes showed a cycle of about 700 ms, in which writes waited 180 ms for merges. With the files in memory they still waited 100 to 120 of 550, so the disk was not the cause.
The data takes about 110 MB, and a checkpoint turned 47 MB into garbage at once. A merge starts when the garbage is as large as the data or a second's writes, and writes wait at 1.4 times that.
So the merge was behind within one or two checkpoints of its start, and only then ran at full speed.

Two things changed, both only while the disk has room.
A merge that is behind runs at full speed as before, but writes wait only once there is a further second of them in garbage.
And spills may add up to half a second's writes before they call for a checkpoint, which also writes the changed values that the cache would have kept.

| one run of 5 s | thousands a second | write p99, ms | waits in 60 store writes, ms | files at most, MB |
| --- | --- | --- | --- | --- |
| as it was | 11.1 | 154 | 1,693 | 260 |
| a merge gets a second | 11.4 | 88 | 219 | 293 |
| and a checkpoint after 128 MB of spills | 13.2 | 80 | 377 | 354 |

Later checkpoints had gained nothing by themselves, here and [once before](large-values.md). They make the lumps of garbage larger, which is probably why they need the first change.
The cost is disk space, and up to half a second more of the log to replay after a crash. The game spills about 11 MB a second, so its checkpoints come as before.

## On a quiet machine

| three replicas, three runs of 6 s by turns | thousands a second | write median, ms | write p99, ms | read p99, ms | KB written an operation |
| --- | --- | --- | --- | --- | --- |
| before | 11.6, 11.0, 10.7 | 14.7, 15.5, 16.3 | 118, 124, 117 | 7.4, 7.6, 9.3 | 22.8, 22.7, 23.7 |
| after | 11.5, 13.6, 10.9 | 17.7, 14.6, 18.2 | 73, 71, 74 | 9.0, 7.5, 10.1 | 20.8, 20.3, 20.9 |

So the slowest writes are two fifths quicker and the store writes a tenth less, but **the gain in rate was not confirmed.** The node now uses 1.67 cores in place of 1.51, and two runs had slower median writes and slower reads.

## What is left

Of the node's time, sockets take 23%, copies 13%, compressing for the store 9% and for the log 3%, moving connections between threads 5%, and hashes 4%.
Compressing once would save a lone node that 3%. None of this was changed, and Valkey's rate needs nearly all of it gone.

## The board of 40 million

The board did not load within four minutes on the quiet machine. On the busy one, one run of row `ranks` held 40,000 a second with a read p99 of 6.3 ms, on 1.62 cores. An operation made 0.44 disk reads, wrote 275 bytes and took 40.7 µs.
Sockets took 11.4 of those, the cache 5.2, commands and trees 5.0, disk reads 4.4, and spills and merges 0.7. So even a store that cost nothing would save only an eighth, and we changed neither pages nor eviction.
