# The loop's long turns

**The problem.** Each audit's checkpoint stalled the loop for 7 to 25 ms, and that second's read p99 was 31 ms against 2.

**How we looked.** A preloaded library timed the loop from one `epoll_wait` to the next, and `perf` samples of all threads were matched to the turns of over a millisecond.
On our busy machine that showed nothing, as row `p50` reached a quarter of its rate. On a quiet but slow one it reached 37,000 to 41,000 of 50,000, so even these figures are of a node with a backlog.

| cause | how it showed | cure |
| --- | --- | --- |
| Freed pages going back to the kernel | `madvise` for 4 to 8 ms, in 4 and 5 of the 9 longest turns of two runs | The allocator's own thread lets them decay. That alone left the purges that the node asks for when it is well over its memory |
| The cache growing into the memory of buffers that come back every 10 s | Those purges, and evictions of several megabytes at once | The cache leaves room for the most that all else has taken in the last 15 to 30 s, up to a third of the headroom: 11 MB of 256 |
| An audit hashing its part of the cache | By reading the code: up to 16 MB in one turn, where all data is in memory | It walks in slices after the checkpoint, until the store's next write ends |
| The ring's lock | In an earlier trace | [A ring for each thread](cold-reads-on-threads.md). Since then the loop's commonest ways to lose its core in a long turn are all preemptions, and none a wait |

A fixed reserve for each kind of buffer would have been simpler to explain. But a checkpoint's arrays follow the number of changed records, and the allocator's freed pages belong to nobody, so we measure.

**What the reserve gains.** In one run each of 50 s, at 20,000 a second on the busy machine, the loop purged 17 times without it, for up to 4.9 ms, and never with it. A third run had the reserve and a backlog of seconds, and purged once, for 8 ms.
Its cost in disk reads was within the noise: 0.35 and 0.32 an operation against 0.33. Its effect on the p99 has not been measured by itself.

## Background work on two cores

Merges and checkpoints gave way only to a busy loop, but clients have left the loop. They now give way to any busy client thread too. That is reasoned, not timed.

| also tried | result |
| --- | --- |
| apply's slices of at most 0.7 ms, `SCHED_BATCH` for workers, and the allocator's thread, all together | Turns of over 2 ms of processor time fell from 1,720 to 389 in 20 s, in one pair of runs with a backlog. Only the last was kept, as we have no latencies for the others. A slice is twice the time since the last, and idle time counts, which is worth mending |
| in a bare program: rests, `SCHED_BATCH`, `SCHED_IDLE`, yielding, and short slices for either side | Nothing to go by. The p99 was worst with no background work at all, probably since a busy host is slow to wake an idle core |
