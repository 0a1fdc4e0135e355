# The tail of a busy node

**The problem.** Twelve one-core nodes had a p99 of 57 to 110 ms at 300,000 a second. One node on four cores had a backlog at 100,000 with a core to spare. And runs that kept up failed hundreds of operations.

**How we looked.** A throw-away build wrote the time of every turn, entry, wait of apply, disk read and dry run into a mapped file. Beside that we laid each thread's processor time by the second, and the p99 of each tenth of a second.
Unless a table says otherwise, the node was one of twelve with its files on tmpfs, built with `-O2`, on a machine that had other work.

## The failures were the generator's

We expected a refusal somewhere in the node. But once failures were counted by cause, every one was an operation that had never been sent. In the run that we took apart, all 3,731 were for the node that stands for eleven others.
It had the 16 connections for `WATCH` of one node, shared among the generator's threads, and a watched trade keeps its connection for a round of the log. At 100,000, one of ten threads with one connection falls behind once a trade takes 6.5 ms.
That node now gets the connections of eleven.

## On one core, the tail was the background's

At 35,000 a second the p99 of most tenths of a second was 7 to 12 ms. It was 20 to 60 during nearly every spill, and worst when a checkpoint, a merge and an audit met.

Each job worked for 250 µs and rested for 500, so it could take a third of the core from a loop that needed four fifths. The longer rest for a node that is short of cores did not apply to a single core. And a stint that ran over, as one with a
write of a full buffer does, earned no longer rest. Now a job rests for five times the processor time that it has used, and all jobs share a sixth of the cores. In the steady state they need about a tenth of a core at 50,000.

| read p99, ms, by turns | fixed rests | one budget |
| --- | --- | --- |
| one core, multiplexed at 40,000, 1 ms reads, 20 s | 49, 28, 19 | 19, 13, 13 |
| twelve nodes at 300,000, 11 s, `make quick-build` on another machine | 37, 27, 20 | **80, 37**, 19 |
| the share of time that its host took | 7, 15, 14% | 26, 18, 13% |
| twelve nodes at 450,000 | 227, 311, 184 | **240**, 91, 135 |
| the host's share | 6, 15, 11% | 20, 13, 11% |

The host spoiled the runs of twelve nodes, so they show no gain for certain. The price is that a digest, a dump or an audit takes about twice as long on a busy single core, by arithmetic and not by measurement.

## Longer slices of apply: tried, and not kept

A slice is twice the time that the loop has just given to other things, and at least 200 µs. With the clients on other threads it therefore stays near 200 µs however long the queue grows, up to 4,096 operations. Each slice ends with a
snapshot, replies and wake-ups. At 100,000 on four cores there were 3,050 slices a second, and a quarter of the loop's time lay outside them. An entry waited 0.8 ms to be applied at the median, but 4 ms at p90.

That matters most to pooled clients. Their 8,300 writes a second fill 128 connections once a write takes 15 ms, and then reads queue in the client while the node's threads are idle. So what is serial there is probably the loop, by way of the pool.

With the commit "Lengthen apply's slices with its queue", a slice is also at least 10 µs for each queued operation, up to the same 4 ms.

| by turns | before | after |
| --- | --- | --- |
| two cores, pooled at 45,000: read p99, ms | 12, 3.3, 33 | 3.5, 1.4, 3.2 |
| its write p99 | 23, 11, 38 | 9.7, 6.5, 9.3 |
| one core, multiplexed at 40,000: read p99 | 19, 13, 13 | **22, 15**, 12 |
| four cores, pooled at 100,000: read p99 | 1.6, 1,032 | **8.7**, 40 |
| two cores offered 100,000 multiplexed, on the other machine: served, in thousands | 37, 63, 45 | 71, 68, 79 |

The host took 7 to 16% in the last row, whose first run came straight after the load. It took 3% in the run of 1,032 ms. The generator was also late in the two bad runs of the first row, so noise is a part of that gain.

It was taken out because it also releases more at once of the replies that have waited for the disk: 1,000 in 9 turns, where a test demands over 30. [A later attempt](headroom-on-two-cores.md) kept that bound at the shorter slice, and stayed.

## Wrong guesses, and what is left

| guess | what the trace showed, on one core at 35,000 |
| --- | --- |
| Chains of dependent reads | Only one kind of write needed two reads in a row, 70 times a second. An entry is applied 1.4 ms after it arrives, of which 1 is its read |
| Reads that were not foreseen | 10 to 30 a second |
| Admission | No write bounced |
| Dry runs | They are made for 45% of writes, and 1 in 70 finds a cold record. That is 5% of the core, and makes no tail |

At 50,000 one core was 95% busy and had a p99 of 460 ms before these changes. So 600,000 on twelve single cores is limited by processor time, and the highest rate that held in this model is 40,000 a node.
