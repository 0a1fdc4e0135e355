# The way of a write

## The problem

On twelve machines 2 ms apart a write took 7.5 ms at the median, and a multiplexing client's reads wait for its writes. The floor is three hops and one sync: from the node to the leader,
to a follower, which commits what both have synced, and to the node.

We timed each wait with probes that were not kept, in `relay_bench --nodes 12 --bytes 180`. With `--hop-us 900 1100 --sync-us 300 500` it gave 7.6 ms, so it stands in well for those machines.
Medians in ms, before → after. A sync includes 0.2 ms for the write and the simulated worker's waking.

| case | floor | waits at the node | for a batch | for the clock round | behind a sync | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 ms apart, 100 writes/s, `--costs` | 3.6 | 0 | 0 | 2.2 → 0 | 0 | 6.3 → 4.0 | 8.2 → 4.5 |
| 2 ms apart, 50,000/s | 3.6 | 1.0 → 0.4 | 0.8 → 0.5 | 2.0 → 0 | 0 | 7.6 → **4.6** | 9.2 → 5.3 |
| the same, `--costs --quota 2` | 3.6 | 1.0 → 0.5 | 1.4 → 0.6 | 2.4 → 0 | 0 | 10.1 → 5.6 | 11.8 → 6.7 |
| 2 ms syncs, 100/s | 2.4 | 0 | 0 | 0.1 → 0 | 0 | 2.5 → 2.4 | 4.4 → 2.7 |
| 2 ms syncs, 50,000/s | 2.4 | 0.8 → 0.3 | 1.0 → 0.4 | 0.1 → 0 | 1.2 → 0 | 5.4 → **3.1** | 7.3 → 3.7 |
| zones 30 ms apart, 100/s | 30.7 | 0 | 0 | 30 → 0 | 0 | 60.8 → **30.8** | 62.4 → 32.4 |
| the same, 50,000/s | 30.7 | 1.0 | 0.3 → 0.7 | 30 → 0 | 0 | 62.3 → 32.5 | 64.0 → 34.2 |

The leader's sync already ran beside its sends, and a node already heard of the commit from its follower. So there were three things to mend.

## A witness in place of the clock round

[The round](bugs/frozen-leader-stamps-old-time.md) guards against a leader whose machine stood still with its clocks. One machine's clocks may be wrong, so of two machines' readings the later is safe.
A node now sends its reading with its proposals. If log time is within 75 ms of that and of the leader's own, they are stamped. Otherwise they wait for the round as before, so a fast clock costs only time. No node moves log time.

| question | options |
| --- | --- |
| Is the node on another machine? | Addresses do not tell, as containers have their own. **The kernel's boot id**, in the link's greeting, does. It takes two virtual machines on one host for two, as we already do with replicas. Release 0.4.0 names none, and so keeps the round with no code for it. |
| Which of its clocks? | Nobody is asked to keep a node's wall clock right, and a slow one would witness nothing. **A barrier's time, carried on,** is right but late by the question's trip. The wall clock may take 40 ms off that, which fits within the promised 250. |
| What of writes without a witness? | In one queue, a node on the leader's machine would hold up all others. **They are held apart,** and each child's stay in order, since a gap costs a resend after 2 s. |

By itself, with both waits still at 2 ms, this took 7.6 ms to 6.3. With five replicas, a stamp used to outlast two wrong machines. It no longer does if those are the leader's and the writer's.

A later test froze both of those together, as a host does to its guests, with the third replica down: keys expired 0.78 s early. The one follower had been telling the right time every 50 ms, but one is no majority, so log time stayed, and
the two frozen readings agreed with it. Now any replica's later reading sends the write to the round. (Merely taking that reading as a third witness left stamps 200 ms early, since it may itself be 125 ms old.) Its words were sent before the write was, so they are read first unless the network delays them too. That last case, three faults at once,
only the round can close. We weighed keeping the round for writes that set a lifetime: a fifth of the game's writes do, and each holds up its node's others, so it would undo the whole gain.

## Shorter waits

2 ms apart, 50,000 writes a second. Packets are in thousands a second.

| a node's and the leader's spacing, ms | p50 | p99 | the leader's packets | a follower's | a node's | p99 with `--costs` on one core |
| --- | --- | --- | --- | --- | --- | --- |
| 2, 2 | 6.3 | 7.6 | 10 | 5 | 1.0 | 9.1 |
| 1.5, 1.3 | 5.1 | 6.3 | 14 | 8 | 1.5 | 7.3 |
| 1.2, 0.9 | 4.7 | 5.7 | 18 | 11 | 2.0 | 6.8 |
| **a fifth of a write, a third of a commit: about 0.85 each** | 4.6 | 5.3 | 23 | 12 | 2.4 | 6.3 and 10.5, in two runs |
| 0.95, 0.75 | 4.5 | 5.3 | 22 | 13 | 2.4 | 24 |
| 0.6, 0.6 | 4.3 | 4.9 | 31 | 16 | 3.3 | 8.5, with half the packets |

We stopped 0.1 ms short of the goal of 4.5, where a leader on one slow core reaches its quota. One that stalls still [spares](leader-traffic.md#spacing-again).
There are still two timers. Nodes could send in step with the entries, but by our estimate the leader would then wait as long for the last of them as it now does for its timer. That was not built.

## Syncs that overlap

One thread wrote and synced, so an entry waited half a sync for the one before, on the leader and on the follower. Now up to four frames are in flight. With 2 ms syncs that took 4.3 ms to 3.1.

A crash can then leave a good frame after a torn one, which used to mean damage.

| how to tell the two apart | verdict |
| --- | --- |
| Allow three good frames after any bad one | Hides real damage at the end of a quiet log. |
| A field in the header | Release 0.4.0 would take every such frame for a torn one, and drop it in silence. |
| **A count in the padding, of the bytes before that were in flight** | Old frames say 0. One frame in 128 has no room for it, and waits. |

A disk that takes writes in turn would make each wait for three others. So a replica compares overlapped frames with lone ones, and stops overlapping while they take half as long again. Only a unit test covers that: we had no such disk.
Without direct I/O, the kernel may report one frame's failure to another's sync. The replica then stops a moment after it has acknowledged the first, and counts as a disk that went back.

## What it costs

Real processes on four busy cores, with 2 ms syncs, one run each. They share a machine, so the round remains.

| 12 clients | before | after |
| --- | --- | --- |
| 100 writes/s, all clients at the same moments: p50, p99 | 4.8, 8.0 ms | 3.1, 5.4 |
| 50,000/s: p50, p99 | 5.8, 8.7 | 3.6, 7.7 |
| the leader's cores; packets a second | 0.25; 16,000 | 0.41; 36,000 |
| a follower's | 0.16; 7,400 | 0.28; 16,000 |
| entries a second, each a sync and about 2 KB of padding | 480 | 1,080 |

Without the delay, and for pipelined writes, nothing changed beyond the noise. At 1,000 simulated nodes both waits stay at 2 ms: p50 fell from 11.5 ms to 9.9, and the leader's packets from 11,600 to 10,100.
When the leader and a client were killed at 50,000 a second, the others had no write refused, and the slowest took 27 and 38 ms in two runs. None of this has run on separate machines.

## What the new timing uncovered

- **A node stayed with a lagging follower for good.** Each answer erased the follower's warning, and both came every 100 ms. A warning now lasts 150 ms.
- **A log on a 10 MB disk took a fifth less.** We blamed the padding, and then nodes that ask less often because their writes are done sooner. Neither cure helped, though we kept the second, since a
  writing node should notice a dead parent as soon as before. A trace showed that the first segment had all the room, and each checkpoint let in half of what was left. It is now an eighth.
- **A node that copied a peer after a rebuild** did not [wait for older members](bugs/rebuild-upgrades-past-old-nodes.md). It does now, unless it has restarted.
