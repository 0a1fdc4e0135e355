# The main job on a whole cluster

## The questions, written before any machine was borrowed

One node of twelve holds 50,000 pooled operations a second [for ten minutes](where-the-time-goes.md). Twelve such nodes, their generators and the log need some 50 cores and twelve disks, so one machine cannot show the whole.

1. Do twelve nodes of 2 cores and 256 MB, with 3 GB of data and three replicas, hold 600,000 operations a second for ten minutes? Do they keep the read limit on every machine on which a lone Valkey keeps it? If not, what rate do they hold, and what limits it?
2. With `local-reads`, do the ports that a Sentinel names reach nine tenths of the plain ports' rate, in three runs by turns?
3. What limits a killed node's return, which [took 6.3 s](twelve-machines.md) where the goal is 3, and the load, which took 126 s where the goal is 60?

That takes fifteen machines: one for each member, with each node's clients on other cores of its own machine.

## The answers

1. **No.** The cluster served 596,000 a second with every answer right, but no node kept the limits, and 0.8% of the operations were never sent. **No rate held on these machines,** not even 1,440 a second, since a bare round trip's p99 was 12 to 33 ms.
   At 50,000 a node we kept the read limit on one machine, and Valkey on none. At 20,000 **we kept it on only 5 of the 20 on which Valkey did.**
2. On average, yes, in a closed loop: 0.98 of the plain ports' rate by turns, and 0.95 side by side. Two of the six pairs were under nine tenths, and the rate within the limits could not be compared.
3. A killed node served after 3.4 to 9.3 s, and a load took 102 and 106 s. **Both goals are missed.** Both are bound by applying on one thread, and we changed nothing.

## The method

The program is 59812cbd from `make build`, run by `tools/fleet.py --cores 0-1 --beside 2-3`. The machines were virtual, with 6 AMD EPYC cores: two for the member, two for its generator, and two for the tunnel that is their network. A sync took 0.5 ms.
Valkey 9.1 had the same cores, data and generator, by turns, with one thread for its commands and sockets. It kept all in memory and saved nothing.

Every reply was checked, and one player in 50 was read back from every node after each run. Nothing was wrong in any run. All twelve digests agreed at the end, after five kills and fifteen changes of leader.
A sampler noted each second's steal, disk times and `INFO` on every machine. *Steal* below is the share of the node's two cores that its host took.

We began on fifteen machines, and replaced the three replicas' and the two slowest nodes' with five of six new ones. That was meant to find quiet hosts, and did not: steal moves from host to host within a minute. We chose by the cost of a wake-up, which was 33 to 105 µs.
The figures are of the second set, unless they say otherwise. It all took 102 core-hours.

## Ten minutes

One run each, in this order, at 50,000 operations a second on each machine. A latency is the median of the twelve machines' own, in ms.

| | Lockstep, 128 connections a node | twelve lone Valkeys | Lockstep, 512 connections |
| --- | --- | --- | --- |
| failed, of 360 million | 2,752,302, on six machines | 5,297,894, on four | 217,015, most on one |
| read p50; p99 | 0.17; 6,570 | 0.19; 961 | 0.33; 1,323 |
| write p50; p99 | 11.3; 6,373 | 0.20; 993 | 14.3; 1,575 |
| the best read p99; write p99 | 3.1; 29 | 18; 19 | 14; 79 |
| machines within the read limit | 1 | 0 | 0 |
| seconds within it, of all machines' 7,200 | 58% | 46% | 47% |
| a write is seen elsewhere, p99 | 46 | | 114 |
| a bare round trip to a replica, p50; p99 | 2.2; 12 | | 2.7; 21 |
| mean steal; the worst second's | 6.3%; 69% | 3.7%; 52% | 7.5%; 76% |
| what hosts took of the replicas' machines | 5 to 15% | | 9 to 22% |
| cores of a node | 1.24 to 1.54 | 0.78 to 0.98 | 1.24 to 1.63 |

The failed operations found no free connection for 10 s, but for 629 in the last run that were refused with `NOTRUN`. In that run one node gave up its clients for a second. Their old backlog went to the other nodes, which probably explains why seven of them had a p99.9 of 6 to 7 s.
No node passed 240 MB. The leader used 0.38 cores, and a follower 0.25. **So neither the log nor relaying it is the limit.**

## What limits it

**First, the hosts.** These are the shares of the machines' seconds that kept the read limit:

| steal in that second | under 1% | to 3% | to 10% | to 25% | more |
| --- | --- | --- | --- | --- | --- |
| 50,000: Lockstep, 128 connections | 89% | 75% | 51% | 12% | 0% |
| with 512 | 93% | 79% | 33% | 1% | 0% |
| Valkey | 70% | 41% | 15% | 0% | 0% |
| 20,000: Lockstep | 95% | 90% | 83% | 47% | 1% |
| Valkey | 99% | 98% | 88% | 31% | 0% |

The table flatters us. Steal includes the wait for a sleeping core to wake, and our threads sleep more often, so the same host probably takes more from us.
In the 99 seconds of the first run in which a node lost under 1% and every replica under 5%, the median second had p99s of 1.7 and 12 ms, and nine in ten kept each limit. The one machine that was quiet throughout had 3.1 and 29 ms.

**Second, the pool.** A node with a backlog of over a second used only 1.37 of its two cores. Its clients waited for a connection, since each write holds one for 11 ms or more: five bare round trips, where an idle cluster takes 3.6.
At 4,170 writes a second, 128 connections are full once a write takes 30 ms, and that is only three times the median.

**The generator makes that worse,** which we had not known. Each of its 24 threads writes only its own players, so that it can check them, and has its own 64 connections. The thread that owns the busiest player makes 2.6 times the mean's writes, and its connections are full at 12 ms.
Over the ten minutes, the nodes took 3,270 to 5,320 writes a second each. We first blamed one node's backlog of 3 s on its disk, until we saw that its median read was half its median write: one thread of two was stuck.

With 512 connections, a thirteenth as many operations failed, on busier hosts. Of the seconds with under 3% of steal, 1 to 2% had a read p99 of over 100 ms, against 5 to 14%. A larger pool does not shorten a write, so it cannot bring the limits within reach here.

| tried, for 25 to 40 s on the first set at 30,000 | result |
| --- | --- |
| One generator thread for each node, with all 128 connections | No better, while the median write took 21 ms or more |
| Loops of the lowest priority on all other cores, so that none sleeps | Less steal, but each machine then used all that it was allowed, and a bare round trip's p99 to the quietest replica rose from about 12 ms to 19 |
| The same on the member's cores alone | Six nodes kept the read limit, against none. But the hosts were quieter too, and users run no such loops, so no figure above has them |

## Lower rates

At 20,000 a node, 50 s each, by turns. The last row is of 30 s at 120.

| | machines within the read limit | the median one's read p99; write p99 | mean steal | a bare round trip's p99 |
| --- | --- | --- | --- | --- |
| Lockstep | 5, 0, 2 | 5.6, 62, 28; 34, 131, 97 | 16, 18, 17% | 18, 33, 31 |
| Valkey | 7, 4, 9 | 3.9, 7.7, 3.6; the same | 10, 10, 7% | |
| Lockstep, almost idle | 8 | 3.2; 35 | 9% | 20 |

Valkey has room to spare at this rate, and touches neither a disk nor the network. We read the disk 8,000 times a second, and a busy host slows that too: from 0.15 ms to 1.0.
No operation failed. **A write's p99 was over 20 ms on every node even at no load,** so we did not search for a rate.

## Local reads

A closed loop of pooled clients, since no rate kept the limits. The generators went straight to the strict ports, each to one, as a Sentinel would send them. No failover was part of it. Thousands of operations a second:

| | plain ports | strict ports, with `local-reads` | ratio |
| --- | --- | --- | --- |
| by turns, 20 s each | 755, 665, 723 | 595, 795, 716 | **0.79,** 1.20, 0.99; in all 0.98 |
| side by side, 15 s each way | 714, 625, 806 | 635, 672, 735 | **0.89,** 1.07, 0.91; in all 0.95 |

The first row mostly measures the hosts: its first pair had 9% and 19% of steal. So in the second, six nodes had each kind of port at the same time, and then they swapped. That hides what all nodes pay for the logged watches, [2% more operations](local-reads.md#the-tail-was-the-rigs).
A least-squares fit of those 72 rates by machine, run and steal gives **0.97, with a standard error of 0.03.** With under 2% of steal, ten rates of each kind averaged 101,000 on the strict port and 97,000 on the plain one.

The nodes of a closed loop differ by ten times, and some were out of service, so these totals are no rate to plan on. Up to 227 operations failed in a run. Multiplexing clients were not run again.

## A killed node

Five nodes were killed in turn at 50,000 writes a second in all, and each was started 8 s later. The times include about half a second of the rig's own.

| serves after, s | by | where the time went |
| --- | --- | --- |
| 3.4 | a copy | 1.1 s of replay, 0.8 to fetch 119 MB, 0.7 of the log |
| 4.5 | a copy | 1.1, 1.6 for 150 MB, 1.2 |
| 9.3 | a copy | 1.2, 4.7 for 109 MB, 2.7 |
| 4.9 | replay | 4.2 s, at about 210,000 writes a second |
| 7.0 | replay | 6.0 s, rising from 117,000 to 213,000 |

The replays applied 0.9 and 1.1 million writes, so 3 s would take over 300,000 a second. The loop is busy for 73 to 87% of the time, and disk reads take 1.5 ms at that depth.
A copy could come near 3 s without its first second of replay. But the third row is why [we do not copy at once](replay-on-two-cores.md#what-could-reach-3-s): that node was mostly idle while it waited for its donors.

Ten seconds after its return, a node's write p99 was 20 to 60 ms. The other nodes had the same, so the hosts hide whether it would be within the limits. 512 writes had no reply, and no acknowledged one was lost.

## The load

It took **106 s** on the first set and **102** on the second. Before [a new hash took one edit](twelve-machines.md#what-we-tried) and the filters got cheaper it took 126, but on other machines, so we claim no gain.

| | seconds |
| --- | --- |
| a lone Valkey on each machine of the first set | 54 to 101; the median is 65 |
| the processor time of a node's loop | 51 to 79; the median is 60 |
| the load | 102, 106 |

So Valkey, which saves nothing, also took over 60 s on ten of the twelve. Even if no loop ever waited, the slower machines would need 70 to 80 s. The rest is [the stop and go](twelve-machines.md#the-load-126-s-where-the-goal-is-60) that we traced before, by which all keep those machines' pace.
Nodes from which hosts took 18 to 25% lost their leases 8 and 5 times in all, and one copied a peer.

## What is left

- The question needs machines whose cores are their own. One node of twelve on a quiet host remains the best guide.
- The generator's threads should share one pool for each node, and send each write to any node. That needs a ledger that several threads can use.
- We did not trace why a write under load takes five round trips. [Wider spacing](what-a-write-waits-for.md#what-was-tried) may suit such machines.

These runs replace the manual's figures of 0.5.0 for twelve nodes of one core on one machine, with multiplexing clients (`tools/headline.py cluster --rows c300,c600`).
In three runs of 5 s, the worst node's read p99 was 57 to 110 ms at 300,000 a second, and 0.7 to 4.0 s at 600,000.
