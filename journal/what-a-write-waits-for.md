# What a write waits for

## The problem

With syncs of 2 ms, the median write takes 4.2 ms at any real load, and more near a node's limit. One sync and a few hops would be 2.5.
We guessed that an entry waited for the sync before it, and that the connections which writes hold meanwhile bound the pooled rate. **The first guess was wrong, the second did not hold either, and nothing was changed.**

## Where the time goes

Probes in every member wrote the machine's one clock to shared memory, for each proposal and entry. One node of twelve, pooled, with 2 ms syncs; means in ms, of one run each.

| stage | 35,000 a second | 48,000 |
| --- | --- | --- |
| at the node, for company | 0.42 | 0.51 |
| to the leader | 0.12 | 0.17 |
| at the leader, for company | 0.37 | 0.37 |
| the round for the clock | 0.11 | 0.14 |
| behind another sync | 0.01 | 0.01 |
| the sync, of which 2.05 are the stand-in's sleep | 2.15 | 2.17 |
| to the follower, its commit, and to the node | 0.21 | 0.32 |
| from its arrival until it is applied | 0.51 | 1.03 |
| **in all** | **3.90** | **4.70** |

The client sees another 0.4 to 0.8 ms, on the client thread and in gathering replies. [Syncs already overlap](way-of-a-write.md#syncs-that-overlap), three at a time.
What grows near the limit is the last stage, which is processor time and cold reads: in an overloaded run its median was 4.5 ms. So the log has only the two waits for company to give, 0.8 ms together.
At 75,000 a second those would hold five connections of the 128. A pool of 256 gained nothing.

## What was tried

`relay_bench --nodes 12 --bytes 180 --rate 50000`, one seed. Each cell has p50 and p99 in ms, and the leader's packets in thousands a second. Hops take 0.04 to 0.12 ms.

| | syncs of 2.0 to 2.1 ms | of 1 to 3 | of 0.1 to 0.5 | of 0.5 to 1.2, hops of 0.3, `--costs --quota 2` |
| --- | --- | --- | --- | --- |
| **as it is** | 3.3, 4.0; 32 | 3.5, 4.6; 30 | 1.6, 2.3; 34 | 7.0, 9.0; 20 |
| five entries in a commit's time, and 0.4 ms at least | 3.2, 3.8; 37 | 3.6, 4.7; 33 | 1.6, 2.2; 37 | 11.3, 13.9; 17 |
| ten sends in a write's time | 3.3, 4.0; 33 | 3.5, 4.7; 30 | 1.6, 2.3; 34 | 8.9, 12.2; 20 |
| a node sends when an entry arrives | 3.5, 4.1; 28 | 3.6, 4.8; 27 | 1.7, 2.3; 32 | 7.2, 9.4; 20 |
| and the leader seals once the usual number has sent | 3.2, 3.9; 32 | 3.6, 4.8; 29 | 1.5, 2.3; 36 | 9.9, 14.1; 17 |
| or the leader shifts its period until they come just before it ends | 3.4, 4.2; 24 | 3.7, 5.1; 23 | 1.6, 2.2; 35 | 5.6, 7.3; 21 |

Sending in step should leave one wait of the two. But a real sync varies by about as much as the spacing, so the nodes' sends lose their phase. The first two options hardly move, because the floor of 50 µs for each member then binds.

The last column is the warning: where packets cost what they did on small virtual machines, the options that shorten the waits make writes slower. There the last row does best, and with a period a fifth longer better still (4.9, 6.1), so wider spacing may be what such machines need.
That was not traced, and those costs are guesses.

**A node's spacing feeds on itself.** It is a fifth of the time until a write is applied, so a node that is behind sends less often, down to every 2 ms. We timed only the way through the log instead,
and switched between the two every half second in one run at 48,000 a second:

| | wait at the node | the whole write | sends a second | the loop's cores |
| --- | --- | --- | --- | --- |
| until applied | 0.56 | 4.72 | 1,040 | 0.772 ± 0.006 |
| until received | 0.46 | 4.70 | 1,210 | 0.787 ± 0.007 |

A node that is behind is short of processor time, so it is right to send less. The code and the probes are in the commit "Try nodes that send in step with the entries, with probes on a write's way".

## What is left

A follower has each entry a whole sync before it may pass it on. If it sent the uncommitted ones along, nodes could read their cold records during the sync. That could hide about half of the last stage, and more on a slow disk.
It takes a new message, and a queue of operations that may yet be withdrawn. It saves no processor time, which is what bounds the rate, so it was not built.
