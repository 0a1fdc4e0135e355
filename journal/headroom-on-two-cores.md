# Headroom on two cores

**The problem.** One node of twelve, at 50,000 pooled operations a second, uses four fifths of its two cores, and [misses the limits](a-backlog-with-cores-to-spare.md) when it loses a little more.

**The result.** We found no large cost to remove. Three changes shorten the queues after a hiccup, and cut the seconds that miss by a third. **An operation costs about what it did, and the row still misses.**

## The two limits

At 02c12d9c, by `make build`, a node with a backlog served 57,500 a second on a shared machine. One profile, in µs an operation:

| sockets | cache | disk reads | libraries | spills, merges | apply | commands | requests | the rest | in all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7.9 | 5.6 | 4.2 | 2.6 | 2.6 | 2.5 | 1.8 | 1.6 | 2.8 | 31.6 |

No function has over 3.5%, and the scheduler has 0.3 µs, so wake-ups do not limit a full node. Two cores allow 63,000 at that cost.

The other limit is the pool. With 128 connections, 50,000 requests a second may take 2.6 ms on average. One in twelve is a write and one in eight a cold read. So the pool is full once writes take about 25 ms, however idle the client thread is.

## Options

The commit "Try batched sends, staged turns and other settings on two cores" has the patch and the scripts. On a quiet machine, by `make quick-build`, the settings took 27 shuffled turns of 0.15 s within one run.
The first column is the rate of an overloaded node that applies 50,000 writes of others, as a share of the unchanged setting's, with its quartiles. The others are the percentages of writes that took over 20 ms.
In the last, another process took a tenth of each core, in bursts of about 1 ms.

| setting | rate | overloaded | at 50,000 | a tenth taken |
| --- | --- | --- | --- | --- |
| none | 63,800 | 6.1 | 0 | 1.0 |
| **apply's slice is 20 µs for each queued operation** | 1.10 (0.97-1.16) | 1.4 | 0 | 0 |
| **background jobs wait for a loop to sleep** | 1.12 (1.03-1.29) | 0 | 0.8 | 2.0 |
| **finished disk reads are looked for in every turn** | 1.06 (0.94-1.27) | 1.8 | 0 | 0.4 |
| receive from all sockets, prefetch the keys, then run the requests | 1.02 (0.94-1.20) | 4.8 | 0.2 | 0.2 |
| those four | 1.12 (1.05-1.24) | 0.9 | 0 | 0 |
| a turn's sends in one call to io_uring | 1.07 (0.92-1.27) | 0.8 | 0 | 0 |
| disk reads gather for 0.3 ms, not 1 | 1.04 (0.92-1.16) | 3.8 | 2.5 | 0.3 |
| the store's index is searched for a whole batch of reads | 1.00 (0.95-1.08) | 2.9 | 0.1 | 0.1 |
| connections move after one uneven period, not two | 1.04 (0.90-1.23) | 2.8 | 1.0 | 0.7 |
| the loop counts as 15% busier than it is | 1.09 (1.00-1.20) | 0.9 | 0 | 0 |

No setting lost, so the unchanged one was probably unlucky by some 4%, and most rows are noise. At 50,000 none changed the processor time by over 5%. **We had expected most from prefetching across connections, and it gave nothing.**
The last row may be worth another try, but it would leave the loop partly idle in a closed loop of reads.

## What was kept

**Longer slices,** of up to 2 ms. [An earlier try](tail-of-a-busy-node.md) also released more late replies at once. Their bound now follows the shorter slice.

**Background jobs pause in a burst.** The 12% above is only borrowed, since the merges are still owed. So jobs pause only while no loop has slept for between 2 and 200 ms, and keep a quarter of their pace even then. A lasting overload gains nothing.

**Finished reads are taken a turn sooner.** The kernel posts them as `epoll_wait` returns, so only the next call reported them. In the three runs the loop's reads took 665, 280 and 317 µs, against 737, 303 and 390.

The three were then switched on and off together every 4 s, for 80 s at each rate, with `--spin`. Each cell is of 40 seconds, whose read p99 was rounded to a millisecond.

| rate | seconds over 5 ms: off | on | the worst second, ms: off | on |
| --- | --- | --- | --- | --- |
| 50,000 | 12 | 6 | 53 | 14 |
| 54,000 | 8 | 5 | 25 | **45** |
| 57,000 | 17 | 13 | 53 | **82** |

## What is left

We traced the four deepest dips of each of those runs.

| dips | what went on |
| --- | --- |
| 5 | A checkpoint ended and an audit began, beside a merge. Disk reads went from 0.4 ms to between 0.9 and 2.3 |
| 4 | A write to the store ran beside a merge. In three, disk reads took 1.5 ms and entries waited 11 to 22 ms for apply |
| 2 | A write to the store was hurried, and took 0.4 of a core. Both came with the changes on, so the pauses may have made it late |
| 1 | Both threads were full, for no cause that we saw |

So the next things to try are less background traffic on the disk at one time, and a pace between resting and hurrying.
