# What the kernel costs a serving thread

**The problem.** With pooled clients, sockets took 15 to 18 µs of an operation's 36 at 50,000 a second, but only 8 on an overloaded node. So a node that could serve some 70,000 missed its limits at 50,000, and we did not know why.

**The result.** A full node on two cores serves 14% more, because its replies leave in one system call and in the order of their clients' cores. **Most of that gain needs clients on the node's own machine,** as the benchmark's are.
Replies also gather over turns, which saves 2% of the time, and the balancer no longer leaves two nearly full threads uneven, which could cost a tenth. Nothing else that we tried gained anything that we could measure. The misses come from bursts of background work, and not from the loop.

## How we compared

One node of twelve on two cores of a virtual machine with 32 AMD EPYC cores, built with `-O2`. The node read its settings from a mapped file, and they took shuffled turns of 0.1 s within one run.
The generator dropped what found 30 to 60 requests waiting in its thread, so that no setting inherited a long backlog. A rate is the mean of the middle two thirds of the turns, with its standard error. Times are of the two serving threads.
*Overloaded* means that far more is offered than the node takes, beside a fixed rate of other nodes' writes. That is under the share of one in twelve, so **these are not rates that hold.**
The settings and scripts are in the parents of the commit "Keep the trials of the turn's settings in the history".

## Where the time goes

Shares of the whole process, before the changes.

| | at 48,000 | overloaded, at 76,000 | the prototype at 100,000 |
| --- | --- | --- | --- |
| sending | 39% | 32% | 49% |
| of which waking the client | 15%, or 6 µs | 12%, or 3 µs | 7%, or 1.3 µs |
| receiving, and epoll | 6.5% | 5.5% | 12% |
| submitting disk reads | 8% | 12% | 13% |
| the scheduler, timers and doorbells | 2% | 1.5% | 6% |

On loopback a send delivers its packet and wakes the reader. If that one's core is idle, the sender must interrupt it, which in a virtual machine means leaving the guest. The prototype's generator has two threads, which seldom sleep. Ours has ten.

## Replies in one call, ordered by core

Overloaded, beside 61,000 writes of others; 47 turns each.

| | thousands a second | µs |
| --- | --- | --- |
| as before | 73.1 ± 2.0 | 26.5 |
| one call to io_uring, alone | 73.1 ± 1.8 | 26.1 |
| ordered by `SO_INCOMING_CPU`, alone | 78.1 ± 1.6 | 24.5 |
| **both** | **83.4 ± 1.8** | **22.7** |

With 80,000 offered, each alone cut the late or dropped requests from 21% to 12 or 13%, and both, with four idle settings, to 6%. We think that they add up to more than their parts because a run of sends must end before the woken thread sleeps again. Waking fell to 7.6% of the process.
At 60,000, where a turn has five to ten replies, they save only 0.7 µs of 31. So they do not make a node cheaper; they raise what it can do once it falls behind. On eight cores, `pooled8` went from 476 ± 7 to 482 ± 5 thousand.

[An earlier try](busy-cores.md) of sorted sends had shown nothing, and [io_uring for sockets](sockets.md) next to nothing. The first was timed with short turns, and the second with clients that never sleep.
For clients on other machines the order is that of the network card's queues. We expect no gain there, and could not try it. It costs a `getsockopt` for every 32 receives.

## Gathering replies

Long turns make large batches, but a write takes several turns, and holds one of the pool's connections meanwhile. So while every core is busy, replies wait for as long as each turn finds new events, up to 0.8 ms. A thread never waits with nothing to do.

| at 68,000; 70 turns each | µs | mean read and write, ms | batches a ms: the loop, the client thread |
| --- | --- | --- | --- |
| each turn sends | 27.0 | 1.12, 6.7 | 3.2, 5.7 |
| up to 0.4 ms | 26.7 | 0.99, 6.3 | 2.4, 4.6 |
| **up to 0.8 ms** | 26.5 | 0.92, 6.1 | 2.2, 4.9 |
| up to 1.3 ms | 26.6 | 1.01, 6.2 | 1.7, 4.3 |

We had reckoned on 5%. A thread runs out of input more often than we had thought.
Two later runs confirmed the 0.5 µs, and writes quicker by 0.4 to 0.7 ms. **They showed no gain in rate,** nor in reads.

| on a later program, with plain reads and a cheaper cache | overloaded, beside 70,000 writes of others | 75,000 offered: late or dropped; mean read and write, ms | 10,000: the same means |
| --- | --- | --- | --- |
| as before | 72.1 ± 1.1 thousand, 26.0 µs | 27%; 2.7, 8.9 | 0.24, 3.6 |
| one call, ordered | 82.0 ± 1.3, 23.0 | 12%; 1.5, 7.0 | |
| and gathered | 82.5 ± 1.4, 22.5 | 13%; 1.5, 6.6 | 0.23, 3.6 |

## Threads that are nearly full

The balancer moved connections only for a gap of a tenth in the threads' busy time. But a thread with short turns fills its time with sends that cost double. In one overloaded run the loop was 3% idle and sent 4 replies at a time, while the client thread was 1% idle and sent 50.
So the gap that counts is now half of the idler thread's idle time, between 1% and 10%.

We put a tenth or six tenths of the connections on the loop, gave the balancer 0.6 s, and then timed 0.3 s, 34 times each. The overloaded node made **84.3 ± 2.2 thousand, against 76.2 ± 2.0.** That is the gain from a bad start; a node that was even already gains nothing.
Fixed shares of two, three and four tenths had made 82.5, 83.4 and 81.0, so the best share need not be hit closely. We did not time multiplexed clients, whose few connections are too large to move for so small a gap.

## Why it misses below what it can do

We sampled two runs at 60,000 every 5 ms, beside `perf`, and looked at the 15 ms before requests began to come late.
We had expected a long turn or a slow disk. But no turn took over 10 ms, nor over 6 before any of the 22 largest episodes, and disk reads were as usual.
Before 21 of them the background was at work: a merge on 7 to 20% of a core, often with a spill on 10 to 17%, and once each a sync and jemalloc's purge. One serving thread then mostly waited for its core for 15 to 30% of the time, and up to 47%.

So the node is not stalled. What it can do falls under what is offered, for 0.1 to 4 s, and it has only a tenth to catch up with. **The peak of the background decides the rate that holds,** and its mean does not.

## What gained nothing

Overloaded, where the unchanged node made 77.1 ± 1.1 thousand of 80 offered. Those marked ¹ were tried again beside 83.4 ± 1.8.

| setting | thousands a second |
| --- | --- |
| edge-triggered epoll | 77.3; 81.7¹ |
| raw system calls, without glibc's cancellation | 77.6 |
| a clock from the time stamp counter, which would be unsafe for leases | 76.7 |
| looking for finished disk reads in every turn | 77.7; 82.4¹ |
| arming the timer only before a real sleep | 84.8¹. With the row above, 84.4 ± 1.5 against 82.5 ± 1.4, so perhaps worth a longer run |
| the loop replies before its slice of apply | 78.0; 79.2¹ |
| each reply straight after its request | 76.0 |
| 16 events a turn, not 64 | 75.2 |
| prefetching a turn's sockets | 76.8 |
| disk reads gather for 0.3 or 2 ms, not 1 | 77.2, 76.9; 83.9¹ for 0.3 |
| late replies do not shorten apply's slice | 76.4, with slices of 2 ms; 85.4¹ |
| time slices of 3 ms, not 0.3 | 76.8 |
| turns at least 0.4 ms apart | 74.3. At 48,000 with ordered sends it saves 2.8 µs, and reads take 0.74 ms for 0.45 |
| all of a client core's connections on one thread | 82.7¹ |

We had expected 6% from the last, since a batch would then wake half as many threads. We do not know why it gave none.

**Not built.** A full thread makes two to six turns a millisecond, so a turn's three locks and four clock reads are about a thousandth of its time. Doorbells between the threads ring 0.1 times a millisecond.
The prototype took 17.0 and 16.6 µs at 100,000 with one ring for everything and multishot receives, and 17.6 and 17.7 with epoll; at 50,000, 23.9 and 22.9. Our receives and epoll are 6% in all, of which TCP's own part is 3.4.
So such a ring could gain 2 or 3%. It would read ahead of each connection's allowance, need a cancellation for every move between threads, and need epoll beside it where io_uring is forbidden.

**Shared sends stay.** With all connections kept on the loop of an eight-core node, as tracking clients are, it served 122,000 a second with them and 67,000 without. For ordinary clients they make no difference.
