# Seeing a cluster's faults on one machine

**The problem.** On twelve machines, multiplexing clients collapsed at 150,000 operations a second, and pooled ones missed the limits at 600,000. The rows on one machine showed neither. Loopback and a fast disk make a round of
the log 1 ms where machines take 7, so few reads lay between writes in flight. One measured node never ran other nodes' logged reads. And rows of 3 s measured a cache that was still filling.

## What the rows now do

| choice | instead of | why |
| --- | --- | --- |
| A preloaded library adds 2 ms to each sync of a replica | delaying packets with `tc` | It needs no root and no namespaces. A write's median becomes 6.5 to 8.5 ms, and was 7.5 on machines. It does not slow a barrier, so strict reads look better than they are |
| Twelve real nodes of one core, with their files on tmpfs and `--read-delay-ms 1` | one disk | Twelve nodes would saturate it. The price is that no cgroup can hold them, since it would count the files |
| Apply alone is a real node whose own clients are nearly idle (`--one-of 1000`) | a benchmark of the state machine by itself | It needed no new code, and includes the feed, real disk reads and spills. `cold_bench` already times the machine alone |
| Each row warms up for 60 s | one warming run for all rows | See below |
| Time by stage goes by thread, kind of system call and namespace | call chains | The release program has no frame pointers. Inlined code counts for its caller |

**A wrong guess.** We first warmed the node for a minute and then ran the rows. Disk reads stayed at 0.57 to 0.67 an operation. Every run draws its own active players, so each row had begun cold. Giving all runs one seed would
also repeat the cold tenth of the operations, and so warm that. With a minute inside each run they are 0.26 to 0.35. Loading a board of 40 million into 256 MB did not end in 400 s, so it is loaded with 4 GB and then restarted.

## The collapse

Release 0.4.0, twelve nodes, multiplexed, three runs of 8 s, still with the cold start.

| offered, thousands | achieved | read p99, ms | logged reads for each own operation | disk reads for each | a node's cores |
| --- | --- | --- | --- | --- | --- |
| 75 | 75, 75, 75 | 14, 14, 16 | 0.01 | 0.7-0.8 | 0.4-0.5 |
| 150 | 150, 150, 139 | 225, 22, 1,196 | 0.15, 0.11, 0.34 | 1.2, 1.0, 1.7 | 0.6-0.7 |
| 300 | 127, 159, 146 | 5,900-6,900 | 1.1-1.5 | 3.6-4.7 | 0.7-0.8 |
| 600 | 141, 165, 126 | 8,500-9,400 | 0.9-1.3 | 3.6-4.3 | 0.8 |

So it is the same collapse at the same rate, with cores to spare. It looks like a loop: once connections queue, their reads are logged, every node then reads every node's cold records, and the queues grow. Counts over 1 include the warm-up's backlog and reads that were logged again after a bounce.

## Where a node's microseconds go

One node of twelve, pooled at 50,000, warm, at commit 6fd8e47d: three profiles of 3 s. Apply alone is of 0.4.0 with a cold start, for each of 50,000 writes a second.

| stage | pooled | apply alone | floor | by what |
| --- | --- | --- | --- | --- |
| sockets, in the kernel | 16.4, 16.9, 18.8 | 0.7, 0.5, 0.9 | 11.8-12.6 for this row and the next two | `socket_bench` with no work, at the same rate on the same cores |
| scheduler and other kernel | 2.8, 3.0, 2.3 | 1.1, 0.8, 1.4 | | |
| event loop and log | 0.7, 0.8, 1.0 | 0.2, 0.2, 0.3 | | |
| disk reads | 2.6, 2.4, 2.5 | 1.9, 1.6, 2.3 | not measured | 0.27 reads an operation, so 9 µs each |
| cache | 2.4, 2.2, 3.5 | 2.2, 2.0, 3.3 | | |
| copying, allocating and other libraries | 1.7, 1.6, 1.9 | 0.8, 0.7, 1.1 | | |
| commands | 1.1, 1.1, 1.5 | 0.9, 0.7, 1.2 | | |
| apply and scouting | 1.0, 1.2, 1.6 | 1.2, 1.0, 1.6 | | |
| parsing and replies | 0.6, 0.6, 0.8 | 0.1 | | |
| checkpoints and merges | 1.7, 0.6, 1.1 | 1.3, 1.3, 1.2 | | |
| **in all** | **30.9, 30.6, 35.0** | **10.3, 8.8, 13.5** | | |

Over half is the kernel's TCP. On loopback a send also does the client's receive, so real machines show less: 8.8 of 23 µs. A goal of 14 µs therefore cannot be judged here, where a server that does nothing takes 12.
What can be judged is the 19 above that floor. Sockets are 4 to 7 over it, which we have not explained; our replies are larger, and a second thread makes some of the sends.
The loop is 95% busy at this rate, so any stall of the host becomes a backlog, and that row's p99 varies a hundredfold. Warm, apply alone takes 8.4 to 10.2 µs a write, 7.2 to 8.4 of them on the loop, which so has room for about 130,000 a second on these cores.

## What ending the wrong answers cost

0.4.0 and commit 6fd8e47d by turns, both by `make build`. The host was not quiet: the six runs waited 3, 1,569 and 4 s for its processors (0.4.0), and 95, 497 and 475 s (new). So only the first pair is near to fair.

| row | 0.4.0 | new |
| --- | --- | --- |
| one of twelve, pooled: µs an operation | 31.0, 35.3, 30.8 | 30.5, 31.0, 31.1 |
| its read p99, ms | 67, 9,830, 43 | 2,621, 3,178, 11 |
| one of twelve, multiplexed: median read, ms | 13.2, 26.4, 13.1 | **17.4, 17.2, 16.3** |
| apply alone: µs a write | 9.2, 10.2, 8.4 | 9.0, 8.9, 9.8 |
| twelve nodes at 150,000: read p99, ms | 21.5, 1,008, 21.2 | **27.6, 27.1, 33.3** |
| their logged reads for each operation | 0.10, 0.50, 0.10 | 0.04, 0.04, 0.06 |
| pooled on 2 cores, thousands a second | 123, 83, 109 | 128, 101, 78 |
| every read strict | 109, 66, 89 | 108, 77, 64 |
| multiplexed | 329, 227, 305 | 376, 281, 211 |
| hot `GET`, pipelined | 1,483, 1,017, 1,490 | 1,530, 1,322, 1,033 |
| contended trades | 89, 62, 90 | 94, 76, 69 |
| pooled on 8 cores | 302, 133, 305 | 297, 257, 201 |
| pipelined `SET` on 8 cores | 521, 304, 529 | 497, 444, 300 |

Processor time is level. **Multiplexed latency is about a quarter worse,** in every run. We did not trace it. The likely cause is that a read is logged once it has held up a write for 20 ms, and that clock now [starts afresh with each reply](headway.md):
on twelve nodes fewer reads are logged, and more wait. Taking reads off the log will replace that rule. The two backlogs of seconds in the pooled row may be the host's, but these runs cannot show it.
