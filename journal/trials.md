# A read between two writes runs on its own node alone

This ends [logged reads](reads-between-writes.md).

**The problem.** A multiplexing client nearly always has a write in flight, and another behind its next read. Such a read was logged, so every node ran it and fetched its cold records. Twelve nodes
[collapsed at 150,000 a second](one-machine-benchmark.md), with cores to spare. [Riding reads](riding-reads.md) had been local, but they logged the second write before anybody knew what the read would cost, and so failed in plain use.

**What was built.** The read has a *trial* when it arrives. If that is short, later requests *pass* it. Apply calls the connection at two *points*, just after the write ahead and just before the one behind.
There the trial's reply stands if its keys are unchanged, or the read runs again. Only if that is cold or long does it get a snapshot. If even that fails, it gets `INDOUBT`, which the interface now allows.

| choice | other option | why not |
| --- | --- | --- |
| settle just after the first write, if possible | only just before the second, as first planned | The second may have been sent a whole round later, so the read would take two. The later point is still needed by a strict read, and by one that meets a deadline, unless they arrived before the first write was submitted |
| run a hot read again inside apply | always on a snapshot | A held snapshot makes every write copy its records. In 2.7 million passed reads of the game, none needed one |
| a table of recent changes by hash says whether the keys are unchanged | look the keys up again | That is half the cost of the read, and they may be cold by then |
| requests are still dispatched one by one, and a trial further back is only a cache for its request | a queue of dispatched writes that wait outside the log | Dispatch changes the session, and refusals rest on its order. A trial guesses the database and protocol, and is dropped if it guessed wrongly |
| a read is passed only if a write has arrived behind it | always | A last read keeps the ordinary path, with its checkpoints, and can never be in doubt |
| the keyspace notes the first deadline that a read meets, and whether it tells the time | a list of such commands | `TTL` is not the only one: `XPENDING`, `XINFO` and hashes with field deadlines are too |
| when the write ahead is in doubt, the read's error waits for the fate of the write behind | `INDOUBT` at once. Built first | The history test found reads in doubt whose write had only waited for admission, and was then refused. The read cannot be answered at that write's point either, since the first may still run later |

Trials replaced the prefetcher, which guessed by the kind of command how deep to read. Each cold trial has a hold of its own, so the descents of 256 requests through their trees overlap.

## What a connection's own writes may add

This rule was ended by [a stricter one](reads-in-doubt.md).

A read is charged with the arguments of its connection's pending writes to its keys. `RENAME`, a script or a pop can add anything. The plan was that such a read waits. But then `EVAL` and `GET` by turns, or `LPOP` and `LRANGE`,
take a round for each pair, which is a thousand times slower than they were when logged. Passing them all could keep 2,048 versions of a large value for a client that does not read.
So the first such read waits, and each that proves small allows one more at a time, up to 256. One large one starts that afresh. A connection whose own writes turn from small to huge can so still get `INDOUBT`.

## Measured

Twelve one-core nodes, 2 ms syncs and 1 ms reads, multiplexed, on a quiet machine, without profile-guided optimization. Three runs each, by turns. Rates are in thousands a second.

| row | before | after |
| --- | --- | --- |
| 300 offered: achieved | 117, 177, 195 | 300, 300, 300 |
| its read p99, ms | seconds | 33, 27, 50 |
| its disk reads for each operation | 1.6-3.0 | 0.32 |
| 600 offered: achieved | 165, 131, 163 | 550, 486, 527 |
| one node of two cores, in memory, multiplexed | 273, 212, 192 | 233, 203, 250 |
| hot `GET`, pipelined | 1,140, 1,026, 1,090 | 1,131, 933, 1,148 |
| pipelined `SET`, 8 cores | 385, 333, 365 | 342, 249, 372 |

That machine drifts by 30%, so one node is level. We had expected a gain there. But a logged read had been cheap on one node, and with 32,000 requests under way each tried read has left the processor's cache by its turn.
A fifth of them run twice, among them nearly all on the one board.

## What the tests found

- The simulator's new multiplexing clients find the planted bug `trial-always-stands` in their first seed.
- A test of a pipeline far larger than the buffers had passed only because the fake backend logged a read of any size. A large read waited for memory that was filled by the input behind that very read. That input no longer counts against it.
