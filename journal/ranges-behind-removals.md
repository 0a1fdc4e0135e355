# A range behind a removal goes through the log

**The problem.** A trial cannot bound a range behind a pop or a trim, since the removal may uncover a huge element. Nor can it bound a script behind any write to its keys. So [such reads waited](reads-in-doubt.md), and
the writes behind them too. On one connection, `LPUSH`, `LTRIM`, `LRANGE` then ran 1,300 times a second with the log in memory, where 0.4.0 ran it 74,000 times. With 64 connections it was still at a third.

| option | verdict |
| --- | --- |
| pass it on trust | Tried before. It ends in doubt with no race and no fault |
| each collection keeps its longest element | It needs a new format, which old values lack, and does nothing for scripts. Not built |
| bound it by the size of the key's record | That is exact, but only while the value has no pages. A hundred items of 100 bytes already have. Not built |
| widen the trial by what the pending removals take | That needs a rule for each pair of commands, and there is none for a trim by score or a script. Not built |
| **log just these reads** | Chosen. The log can still run a request that only reads, and bounces one whose reply outgrows its room, together with all behind it. So it took ten lines and no new format |

**Why this is not the collapse of 0.4.0 again.** There every read between writes was logged, and each node fetched the cold records of all the others' reads. Here a read is logged only if its trial was short,
a write has arrived behind it, and a write of its own connection to the same key is in the log. Every node has just fetched that key for that write.

**What it costs.** These reads gain nothing from more nodes. One connection that always has a trim of a board in flight logs all its pages of that board, and a deep page may be cold on the other nodes.
A script that declares no keys counts as a write to all of them. A read that its own writes push past the work limit is now refused, with what is behind it, where it had been answered late.
`SCAN` and `RANDOMKEY` still wait, because a cold listing would hold up apply on every node. So does the first read behind a `RENAME`, which is how programs take a whole large list.

Since then, such a read [cannot hold up other nodes](tentative-reads.md), and [writes pass a listing](worst-pipelines.md).

**Two things had rested on no read being logged.** A logged read that is overdue must wait for the fate of the write behind it, as a passed one does, or it is in doubt ahead of a refusal.
And while it waits at the head of the queue, the passed reads behind it still need their snapshots.

## Measured

One connection with 256 groups in flight, 2 ms syncs, and a node of two cores, on a busy machine. Three runs each, by turns, in thousands of groups a second. [The table of all families](families.md#again-for-050) has more.

| group | before | after | 0.4.0 |
| --- | --- | --- | --- |
| `LPUSH`, `LTRIM`, `LRANGE` | 0.37, 0.37, 0.39 | 60, 60, 50 | 46, 47, 48 |
| `LPUSH`, `RPOP`, `LRANGE` | 0.34, 0.34, 0.37 | 53, 55, 53 | 41, 47, 50 |
| `INCR`, `EVAL_RO` | 0.35, 0.40, 0.40 | 60, 69, 68 | 41, 48, 46 |

In the multiplexed game, with 50,000 players at 100,000 a second, one read was logged and 119,000 were passed. What the other nodes of a large cluster pay was not measured.
