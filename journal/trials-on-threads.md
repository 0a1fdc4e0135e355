# Reads between writes on client threads

**The problem.** With [trials](trials.md), a multiplexed connection still lived on the loop, so one node gave it 220,000 to 380,000 a second on two cores and on eight. On the loop, apply calls the connection at each point.
A thread hears of a point only when apply has gone on.

**What was built.** The loop sends a snapshot with a write's reply, and announces the next write with another. The thread asks the table of recent changes, which any thread may now read, and runs a changed read again on the snapshot.
A read may arrive when the point is already past, so a snapshot is not used for a read whose trial is as late.

| option | verdict |
| --- | --- |
| the loop checks the trials and runs the changed ones | Not built. Reads of the one board are an eighth of all and nearly always changed, which by estimate caps a node near 1.5 million |
| a snapshot and a publication for each write | Built first. Making and ending them took about 17% of the loop |
| gather the replies, and let connections take turns in the log | Chosen. Any state between a connection's two writes will do, so one snapshot serves all that have taken a turn. That share fell to about 5% |

Those shares are from profiles on a machine too busy to show a change in the rate.

## Why twelve nodes stopped short of 600,000 with idle cores

We guessed at the connections' windows, or one slow node. Sampling what connections waited for showed neither: 40% of the time, writes were held back. Every node's apply was 1.3 to 2 MB behind, although it took only a third of the core.
A disk read takes two or three turns of the loop, a write to a tree needs several in a row, and clients with a backlog made each turn 6 ms long. Their turns now last 0.5 ms. The backlog fell to 0.2 to 0.5 MB, no write was held back, and the cores are full.

## Measured

A quiet machine, without profile-guided optimization, by turns, in thousands a second. Every run is shown. The second column also had a few counters added, and a change by which eviction once passes over a key that a scout has found. The changes were not timed one by one.

| row | before | after |
| --- | --- | --- |
| one node, multiplexed, 2 cores | 259, 240, 230 | 604, 503 |
| 8 cores | 384, 235, 223 | 1,433, 1,054 |
| 16 cores | | 1,073 |
| twelve one-core nodes, 300 offered: read p99, ms | 29, 53 | 15 |
| 450 offered: read p99, ms | | 174 |
| 600 offered: achieved | 604, and 556 with failures | 621, 605 |
| its read p99, ms | 549, 7,209 | 2,425, 1,393; 557 with turns of 0.2 ms |

## What limits it now

At 600,000 each one-core node needs 19 to 20 µs for an operation and has 20, so any pause becomes a backlog. A p99 of 20 ms needs less work, or the second core that the job's nodes have.

On 8 and 16 cores the loop is full, at 8 to 11 µs for each write. About a quarter of that is keeping old versions, since nearly every write now copies what it changes. Two million a second would need 6 µs.
