# A write's way from a client thread to the log

This follows [reads between writes on client threads](trials-on-threads.md).

**The problem.** With multiplexing clients on 8 or 16 cores, the loop is full. Two million operations a second are 167,000 writes, which leaves it 6 µs for each, and it took 8 to 18. A million plain `SET`s leave it 1 µs, and it took 3 to 4.
In a profile, about a sixth of the first went to taking writes from the threads and to snapshots, and about a quarter of the second to the way there and back. Nearly half of the first was copying on write.

| change | its share of the profile, before and after |
| --- | --- |
| a thread encodes a write whole, and the loop fills in three bytes of its terms | for plain `SET`s, encoding, admission and clock readings fell from 6% of the loop to under 1% |
| one snapshot for each round of all connections, and one publication for each turn of the loop. Before, each connection's first write forced both | making and ending snapshots fell from about 4% of the loop to about 2% |
| a connection's unanswered requests lie end to end in an arena | allocation, and the fence that had waited for stores to fresh memory, fell from about 7% of the client threads to about 2% |

Those shares are from a busy machine. On a quiet one, all three together, in thousands a second, with two runs each by turns:

| row | before | after | goal |
| --- | --- | --- | --- |
| multiplexed, 2 cores | 553, 592 | 544, 513 | 700 |
| 8 cores | 742, 638 | 1,035, 822 | 2,000 |
| 16 cores | 918, 685 | 913, 883 | 2,500 |
| pipelined `SET`, 8 cores | 358, 242 | 302, 421 | 1,000 |

Only the row for 8 cores is outside the drift. We had expected a fifth more on two cores, and saw none. The arena was then timed alone, but on a host that others were using: 3.9, 8.4 and 7.1 µs an operation without it on two cores, and 3.3, 5.2 and 5.9 with it.
On 8 cores the pairs went both ways. It stays on that weak evidence, and should be timed again.

## What limits it now

An operation costs 3.6 µs on two cores and 6 to 8 on eight, with the same code. The hottest instructions on both sides are loads of records and index cells, so we take this to be cache lines that move between the processor's dies. There were no hardware counters to prove it.
The loop writes a new version into memory that readers have just had, and they then fetch it back. What is left of the relay is about a twentieth of the loop, so no more work on it can reach the goals.

## Thought through and not built

- **Keep a connection's writes together in the log,** and run its reads on the snapshot before them. A read would then miss another connection's earlier write, which its own connection's replies may already have shown.
- **Skip the trial of a read whose key always changes,** as the board's does. The trial is also what fetches its cold pages and bounds its cost.
- **Pass fewer reads,** so that they stay in the processor's cache. With 256 for a connection and rounds of 2 ms, one client could do no more than 128,000 a second.
