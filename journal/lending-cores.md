# Why a node misses below what it can do, and loans of cores

**The problem.** On two cores a node served about 80,000 pooled requests a second when overloaded, but kept its limits only to 50,000 or 57,000. The goal was 75,000.
Our guess was that the pool of 128 connections is the bound, and that a turn with shorter waits would lift it.

**The result. That guess was mostly wrong, and the goal is not met.** The bound is processor time, and how much it varies from one moment to the next.
Background jobs now run when a serving thread has run out of work, and a turn's requests are received together. At 62,000 that cut the missed seconds to under a third, but only one run of three kept the limits.

| 62,000 for 45 s, in the order run | seconds that missed | read; write p99, ms | at p99.9 | requests that were late | cores of the background |
| --- | --- | --- | --- | --- | --- |
| before | 28 | 48; 71 | 186; 201 | 6.8% | 0.11 |
| after | 12 | 9.2; 20 | 53; 73 | 1.2% | 0.10 |
| before | 19 | 10; 21 | 40; 53 | 2.0% | 0.10 |
| after | **1** | **2.0; 7.6** | 4.4; 14 | 0.1% | 0.11 |
| before | 23 | 238; 299 | 647; 655 | 11.7% | 0.15 |
| after | 7 | 5.6; 16 | 28; 38 | 0.9% | 0.10 |

That is one node of twelve on a quiet AMD EPYC machine, from `make quick-build`, with ten generator threads and 20 s of warm-up. Both sides are one traced program with a switch, on the same data. Ten minutes were not run.

## How we measured

Each serving thread and generator thread counted its time and its waits for every 5 ms, and settings took shuffled turns of 0.1 to 1 s. A request is *late* if it passed its limit, or was dropped.
With short turns the generator dropped what had waited for 10 ms, so that no setting inherited a long backlog. Errors are standard errors over turns.
The trace and `tools/lab.py` are in the parents of the commit "Keep the trace of a request's time in the history".

## Where a request's time goes

Means in ms, on the quiet machine, with the changes. A cold read's time comes on top of a hot one's.

| | 62,000, holding | 72,000, at the edge | overloaded, at 80,000 |
| --- | --- | --- | --- |
| requests that find their thread's part of the pool full | 1% | 68% | 98% |
| **a read,** from its sending to its reply | 0.38 | 1.02 | 1.12 |
| a reply waits for its batch: on the client thread; on the loop | 0.04; 0.16 | 0.16; 0.44 | 0.18; 0.40 |
| a client thread's disk read waits for its batch; then until it is seen | 0.49; 0.27 | 0.40; 0.71 | 0.39; 0.82 |
| **a write,** likewise | 4.5 | 7.0 | 6.6 |
| from the outbox until its entry is back; from then until that is applied | 3.5; 0.56 | 4.2; 1.5 | 4.0; 1.2 |
| a message to the loop; to the client thread | 0.10; 0.07 | 0.35; 0.30 | 0.34; 0.37 |
| µs of the serving threads for an operation | 27.5 | 25.6 | 23.1 |
| idle cores, loans included | 0.31 | 0.04 | 0.03 |

When the pool is full, the cores are too. So a full pool is mostly a result of the backlog.

**The 80,000 misled us.** That node applied only 66,000 writes of others. With their true share it makes 68,000 to 72,000.
And that is a mean. Over 20 ms an overloaded node made 84,000 with no background, 77,000 beside 0.15 to 0.3 cores of it, and 72,000 beside more. One such span in twenty was under 61,000.
A p99 of 5 ms needs nearly every span to keep up, which explains the edge at 57,000.

## The background

A job rested for 1.5 ms after each stint, whatever the serving threads had to do. On a busy machine, at 65,000, in turns of 1 s:

| | late | cores of the background | µs |
| --- | --- | --- | --- |
| rests, as before | 4.7 ± 2.1% | 0.10 | 26.7 |
| **a thread that finds no event lends its core for 250 µs** | 0.9 ± 0.6% | 0.12 | 26.1 |
| for 500 µs | 1.4 ± 1.0% | 0.11 | 26.1 |
| `SCHED_IDLE` until a lateness of 0.7, and threads nap for 250 µs in place of sleeping | 0.6 ± 0.3% | 0.11 | 25.8 |

With loans, the spans with most background became the cheapest, at 23 to 26 µs, and seldom had a late request. Requests gather during a loan, so it is partly paid for by larger batches.
`SCHED_IDLE` did as well, but only as root can a thread leave it. It also needs the naps: in another run without them, it did 0.09 cores of work where rests did 0.24.
[An earlier pause](one-budget-for-the-background.md) for loops with a backlog had failed. It only took time from jobs, and gave none back when there was some.

In that trial a job that was not late got a stint only every 20 ms without a loan. A dump or a donor is never late, and would have been twelve times slower on an overloaded node.
So a job may be put off for 250 ms in all, and then has its old pace. **At the edge, loans therefore change nothing:** that slack is used up, and the work has to be done anyway.

The lender confines the job's thread to its own core. We reasoned that the kernel would else wake it on the other thread's, and did not time that.

## Receiving together

A thread now makes all of a turn's receives, asks for the records of all plain reads among them, and only then runs the requests. A lone request is run at once, as before.

| on a busy machine, at 65,000 | µs | late |
| --- | --- | --- |
| as before | 26.2 | 9.5 ± 3.3% |
| the receives first | 26.5 | 10.5 ± 5.5% |
| those in one call to io_uring | 26.6 | 13.7 ± 5.4% |
| that, and the records are prefetched | 26.0 | 3.2 ± 1.6% |
| and the connections | 25.7 | 5.6 ± 2.5% |

We kept the last, without io_uring. By the profile we had hoped for 1.3 µs.

## Each by itself

| late requests, and µs | 58,000 on a busy machine | 64,000 on the quiet one, just after loading | 76,000 there, from clients that never sleep |
| --- | --- | --- | --- |
| neither | 28.4 ± 3.5%, 30.2 | 18.3 ± 5.5%, 28.3 | 6.5 ± 2.1%, 23.8 |
| loans | 19.7 ± 2.9%, 29.9 | 5.2 ± 1.9%, 28.4 | 8.4 ± 2.7%, 24.2 |
| receiving together | 28.0 ± 3.6%, 30.0 | 11.0 ± 3.4%, 27.9 | |
| both | 15.2 ± 2.5%, 29.7 | 8.0 ± 2.7%, 28.5 | 9.9 ± 3.0%, 24.1 |

So **the gain is the loans'.** The middle column flatters them, since they did 0.13 cores of background work there and the rests 0.17. The last column shows no gain at all.
**Receiving together is not proved:** it saved from nothing to 0.5 µs in these runs. Overloaded, the node made 79.8 ± 2.1 thousand with it and 74.0 ± 1.8 without, but eight other settings with it made 73 to 77.

At 10,000 the two together change nothing: 65.5 µs against 64.9. At 40,000 a mean read took 0.45 ms against 0.46. Multiplexed, one run at 85,000 missed under both settings on a busy disk, and showed no loss.
A connection takes about 50 bytes more. We did not time a bulk load, a dump, a CPU quota or more than two cores.

## The pool, and the generator

With 256 connections in place of 128, a busy machine at 65,000 was no better: 41 ± 9% late against 37 ± 8%. Requests then waited in the node.
**At 76,000 from clients that never sleep, it was:** 1.2 ± 0.5% against 9.9 ± 3.0%, in one run. So the pool may be the next bound, once the cores have room. The generator splits its pool among its threads, which a real pool does not; we did not measure that apart.

Clients that sleep on the node's machine are dear. A send takes 10.5 to 12.5 µs at 72,000, against 8.4 to 9.5 for clients that spin, and those got 75,000 with 0.17 cores idle. The rest of a send is spread flat over TCP.

## What gained nothing

At 72,000 offered on the quiet machine, where the node made 67.8 ± 1.1 thousand.

| setting | thousands a second |
| --- | --- |
| a thread with no event always naps for 200 µs | 68.2 |
| finished disk reads are looked for in every turn | 66.5 |
| disk reads gather for 0.3 ms, not 1 | 66.9 |
| replies do not gather over turns | 68.4 |
| they gather while apply has more to do, too | 67.3 |
| late replies do not shorten apply's slice | 66.4 |
| slices of at most 0.5 ms | 65.3, and writes take 0.8 ms longer |

**Not built.** Arming the timer and its interrupts are half a percent of the profile, so arming it later can gain no more. One ring for everything [could gain 2 or 3%](cost-of-a-turn.md#what-gained-nothing).
What is left is the cost of an operation. At 72,000, sends take 0.8 cores, apply 0.4, and the background 0.15.
