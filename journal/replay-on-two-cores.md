# A replay on two cores

## The problem

A node that is killed at 50,000 writes a second and started 8 s later served after 5.5 to 6 s, and often [replayed for a second and then copied](replay-or-copy.md). The goal is 3 s. **It is still not met.**

## Where the time goes

We logged the applier's counters every 100 ms of such a return, on a busy machine.

| suspect | finding |
| --- | --- |
| opening and joining | 0.2 s |
| too few disk reads in flight | No. The loop was idle for 1% of the replay, with 4,000 to 9,000 operations queued |
| the loop's own time | All of it. It applied 53,000 writes in the first second and 150,000 in the eighth. Over a quarter of its samples were in finding, reading, checking and unpacking cold records, while the second core stood idle |
| the checkpoint's age | 0 to 10 s on top of the absence, so up to 900,000 writes |
| reading back the hot keys | Without it the first three seconds applied 238,000 writes against 215,000, in one run each. It stays, since clients need those keys |
| closing in, and probation | Neither showed. The node served as its lag ended |

The first second gained nothing on the log, so the node gave up its replay. After the copy it began again with the same cold cache.

## The change

From four cores on, a thread already makes the loop's disk reads. With fewer it would take turns with the clients' thread. But a node that does not serve has no clients, so it now uses that thread from two cores on.

Row `k50` on a quiet machine, by turns:

| | serves after, s | by | thousands of writes in its first three seconds of applying |
| --- | --- | --- | --- |
| before | 4.7, 5.2, 5.7 | a second of replay, then a copy | under 115 in any |
| after | 3.9, 5.4, 5.9 | replay alone | 183, 243, 268; 148, 198, 235; 128, 193, 226 |

So the time is the same, but the peers no longer make a checkpoint and send 100 MB, and nothing is done twice. In the last two pairs the checkpoint was 6 or 7 s old, which left about 750,000 writes to make up.
In every second after it began to serve, its few clients had a p99 of at most 2 ms for reads and 8 ms for writes. A node with its full share of clients was not tried.

It costs a thread that sleeps afterwards, with its ring and half a megabyte of buffers.

## What could reach 3 s

| option | verdict |
| --- | --- |
| Copy at once, with no first second | By the times above, 0.2 s, 1.7 for the copy and 0.9 for its tail. Not taken: a replay's time is bounded, and a copy's is not. A peer that has just merged gives whole runs, or everything, and a large store takes long to open again |
| Leave the log's growth out of the choice, since a copy has to make that up too | Built, in "Try leaving the log's growth out of the choice between replay and copy". It changes nothing at these rates. On a machine that barely outruns the log it lets a replay go on for far longer than a copy, so it was taken out |
| Checkpoints twice as often | About 0.7 s on average, for twice the background work on every node, always |
| A cheaper apply | An average checkpoint needs 290,000 writes a second from a cold cache, and the oldest 370,000 |
