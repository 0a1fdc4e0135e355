# What the disk tier costs, and how little of it could go

**The problem.** One node of twelve, at 50,000 operations a second, has 40 µs for each and used 39.7. Of those, disk reads took 3.8, spills and merges 2.6, and the cache over 5.
We set out to cut the number of reads by a quarter, and the cost of each part. The gains were small, and this says why.

## Which reads could be spared

We traced every disk read of a node with a million players in 256 MB, for 75 s at 55,000 operations a second, beside a second node and with 35% writes. These are the last 20 s.

| record | reads | that had been read before | mean bytes |
| --- | --- | --- | --- |
| session | 67,758 | 33% | 427 |
| inventory | 57,058 | 44% | 1,390 |
| profile | 33,748 | 21% | 233 |
| saved game | 18,699 | 37% | 1,161 |
| wallet, inbox, friends | 30,181 | 6% | 11 to 247 |
| guild, and pages of trees | 5,315 | 97% | 1,100 to 1,500 |
| a filter's false hit | about 500 | | |

**Two thirds were first reads,** and some of the rest are cold players drawn twice. So we estimate that twice the cache would save a seventh of the reads, about 0.7 µs, before it paid for compressing.
[An earlier build with compressed values](memory.md#size-and-compression) gained nothing, and we did not make another. Nor did we take from the headroom, which would save 3%: a node on large cold values was seen at 250 MB of 256.

A client thread looked each miss up twice, first to learn whether the store may hold it. It now shares the loop's guess, and asks only while absent keys are common. The loop prefetches the records that it is offered.
Together with a change to the heap, a pair of nodes side by side had 2.0 and 1.4% less time on the two threads, which is within their noise.

## Merges

A log of the merges, at 50,000 writes a second on 2.5 GB, showed 11.5 MB/s of spills and checkpoints, 8 MB/s of small merges, and garbage growing by 3.5 MB/s. Merging everything should then add about 7 MB/s on average.
But short runs often showed 40 to 55 MB/s. **A store that had just been opened counted as quiet,** as nothing had been written yet, and a quiet store merges everything once a tenth is garbage.
So most restarts copied all the data while the cache was cold. A store must now have been open for 30 s to count as quiet.

| garbage at which everything is merged | result |
| --- | --- |
| half the live data, or a second's writes | the baseline here |
| **as much as the live data, or a second's writes, if that is within a third of the disk's room** | Large saves wrote 26.3, 25.5 and 28.0 KB an operation against 29.7, 30.5 and 31.3. In the simulator, uniform rewrites wrote a tenth less |
| the same, or ten seconds' writes | 22.5 and 22.4 KB against 25.2 and 26.7, for twice the space. It helps only data that fits in memory, and space came back later. Not kept |

*A wrong guess.* We expected the second row to help `game` too. Over 200 s, two nodes wrote 503 bytes an operation with it and 478 without. Small records reach the limit on the newer runs' index, a 32nd of the memory, at about the old goal.

A spill is 30,000 records and about 60 ms of processor time, every 1.3 s. With rests of 0.5 ms it lasts 250 to 300 ms. With rests of 2 ms it lasts 500 to 700, and is hurried for its last tenth.

## Tried and taken out

Both are in the history, before "Take the AVX2 hash and the kept compressor table out again". The times are of a bare program.

| | before | after | why not |
| --- | --- | --- | --- |
| hashing 32 KB with AVX2 | 1,143 ns | 869 | It is 1% of a node at most, for a file compiled in a special way |
| LZ4 keeps its table and has acceleration 2: 400 and 1,400 bytes of the benchmark's values | 450, 1,093 | 182, 686 | |
| the same on JSON | 629, 1,531 | 407, 1,563 | It took 10 and 4% more bytes, so most of the gain belongs to the benchmark's data |

[Huge pages](huge-pages.md) were kept.

## Where the rows stand

b3075b3e against 0cc91089, which also has others' work on apply and on threads. A quiet machine, `make quick-build`, runs of 4 s by turns, in thousands a second.

| row | before | after | the goal |
| --- | --- | --- | --- |
| `heavy` | 55.3, 67.8, 71.2 | 47.8, 71.7, 69.4 | Valkey with one thread had 40.4 and 49.7. Met, as it was before |
| `saves` | 5.7, 7.4, 9.4 | 10.4, 9.2, 11.1 | Valkey had 28.5 and 29.9. [Missed](large-values.md) |
| `cold8` | 96, 107, 110 | 109, 114, 131 | It makes 0.73 to 0.75 disk reads an operation. After the first and the last run `fio` got 108,000 and 126,000 reads a second, so we use 74 and 76% of the disk, not 80 |

The board of `ranks` did not load in time there. On the busy machine both builds filled their two cores, at 52, 44 and 44 µs an operation before and 54, 47 and 49 after, with 0.39 to 0.44 disk reads. No run kept the limit: the best read p99 was 20 ms, and most had a backlog.
Disk reads are a tenth of that time, sockets three tenths, the cache a sixth and the trees an eighth.
