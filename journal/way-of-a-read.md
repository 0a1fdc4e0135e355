# A plain read from socket to reply

This is package 3 of [the plan](towards-the-prototype.md), with the reads between a multiplexing client's writes, and a look at a node's own writes.

## The problem

A hot `GET` took 5,550 instructions, of which the command itself was under half. It passed 23 functions, read a clock four or five times, and ran through more code than the instruction cache holds:
even in a batch of 32 equal reads, each missed that cache 336 times. A read between two writes was also parsed twice, dispatched, and encoded as for the log, in case it had to run again.

## What was built

| option | verdict |
| --- | --- |
| a second pipeline for plain reads, with its own state, that gives up before anything has changed | Not built. A cold read has changed something, and a fifth of all are cold. Deadlines, moves and refusals would all be there twice |
| one object for a whole run of reads between two writes, with their replies end to end | Not built. By estimate it saves 500 instructions a read more, but any unusual read would have to take the run apart again, as [bundles](riding-reads.md) had to |
| **a stand-in for `dispatch` that leaves the first request in the same states** | Chosen. So a read can leave the path at any try, the simulator makes it do so at random, and nothing has run twice |
| **and before it, a path for a lone read that never enters the pipeline** | Chosen. It needs one flag, which `Connection::account` sets. If the read proves cold, large or an error, it enters the pipeline afterwards, as if it had been received just then |

- **A read that waits keeps the places of its arguments,** and so does any request that the preview has parsed. One that is passed keeps its client's bytes, and is not encoded.
- **A read is timed if it is sampled, or if it proves to have done much work.** Before, all but the constant-time commands were timed, with two readings of the clock. Now up to eight quick reads share one, and a costly one is timed from that.
  So a quick read that is held up by something else, such as a pause, reaches the slow log only if it was sampled.
- **Trials are confirmed 16 at a time.** Each asks a table that the writer's core has just changed, so each missed the cache, behind two fences.
- **A thread's tallies are an array** with the node's own order, where each read looked one up three times in a hash table. That takes 100 KB a thread.
  They are no longer made anew every 50 ms, which had made each command's first 61 calls be timed every time.
- **A reply of over 256 KB** no longer leaves the plain runner, where it was thrown away and made again. The runner now makes room for it as the general one does.

## What each step gained

By `tools/counts.py`, at `-O2` with no profile, for each request in batches of 32. The first step is the path, and the second has the shorter copies into a reply and the changes to own writes.

| | instructions | code misses | clock reads |
| --- | --- | --- | --- |
| hot `GET`, before | 5,555 | 336 | 4.35 |
| with the path | 3,512 | 48 | 2.13 |
| with the second step | 3,456 | 70 | 2.13 |
| `HGETALL`, before | 9,808 | 361 | 6.09 |
| with the path | 7,658 | 59 | 2.13 |
| with the second step | 7,168 | 70 | 2.13 |
| cold `GET`, before | 19,785 | 833 | 8.07 |
| with the path | 16,514 | 350 | 4.28 |

| a node's own `SET` | instructions, alone | allocations | instructions, in batches | allocations |
| --- | --- | --- | --- | --- |
| before | 56,033 | 29.6 | 25,007 | 5.2 |
| after | 38,435 | 22.7 | 23,706 | 4.3 |

Of a lone write's gain, 16,000 is LZ4 clearing its 16 KB table for each run, which it now keeps. The counter takes each of those bytes for an instruction, so that is worth only some 0.2 µs.
Other changes to apply landed between the two rows, and have a small part in the rest.

**The clock was not asked well enough to show a gain.** Single runs on a busy machine, of programs that also had other changes, gave 26.0 µs an operation with pooled clients at 60,000, and 19.4 with multiplexing ones at 70,000.
No old run stands beside either. Confirming together, and the larger chunks of a connection's arena, were neither counted nor timed by themselves; confirming had been 1.8% of the client thread.

## What was missed

- **2,500 instructions.** Of the 3,450 that are left, the server has about 900 with the parser and the lookup of the name, and the way through the node and the runner about 750. The rest is the command, its transaction and its reply.
- **One reading of a clock.** It takes two, since the lease also ends by the wall clock, in case the machine has stood still together with the other.
- **Half of the client thread's time under multiplexing clients.** The guess was that trials, previews and stamps were most of it. After the first step, at 70,000 a second, the kernel had 31% of that thread and all of the server 20%, in which no function had over 1.2%.
  The rest is the cache, the disk's index and the commands, which a lone read pays too. Reading a socket less often while its write is in the log would spare wakings, but a full thread gets that by itself: receiving fell from 9% at 70,000 to 2% past the limit.
- **A ring each way for writes, and a single outbox.** Not built. On one node of twelve, the relay and both outboxes have 1 to 2% of the loop. Replies that are in a thread's ring when it gives their connection back would need a handshake, which a queue that belongs to the connection does not.
  Only the buffers that were allocated for each turn are now kept.

## What the tests found

The preview was given a `thread_local` list of arguments, to spare an allocation. The simulator's threads share one real thread and switch in the middle of a read, so 4 seeds in 100 read other keys than they had asked for. Scratch space belongs in `Home`.

The planted bug `lone-read-keeps-old-clocks` was not found by a minute of seeds. So it is not among the simulator's, and `wrong_clocks_test.cc` freezes a node under idle connections instead, with and without it.
