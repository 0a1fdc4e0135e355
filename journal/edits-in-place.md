# Edits in place beside readers on other threads

## The problem

Client threads read a published snapshot, so each write copied what it changed, made an old version, linked it into the index, and later unlinked and freed it. On one node of twelve those functions had about 5% of all samples, or 1.5 µs a write, mostly as waits for memory.
A `ZINCRBY` copied four to six pages of up to 4 KB for a few changed bytes.

## The options

| | readers | the writer | why not |
| --- | --- | --- | --- |
| snapshots, as before | never wait | always copies | the cost above. It stays for the cases below |
| locked shards, as in the prototype | wait for the writer | waits for readers | Not built. A read may take a millisecond, and by arithmetic four threads that read 1,000 members of the board would hold up apply for a third of its time. A reader that loses its core would stop all writes |
| sequence locks | check afterwards | never waits | Commands parse what they read, and would crash on half-written bytes |
| a lock in each item | | | It saves a cache miss. But absent and cold keys have no item, and eviction and moves would have to heed it |
| **locks that the writer overtakes** | wait a few µs, or begin again | copies only if it meets a reader | **chosen** |

A reader counts itself into its key's lock, one of 1,024. The writer sets a bit there. If it finds a reader, it does not wait: it edits copies until that reader has left its epoch, and the reader notices at its next record.
So a reader's bytes never change under it, and a read of one record is never repeated.

The old way remains whole, since reads between writes and long reads need snapshots anyway. The publisher goes back to it during a long write, whose commit would keep readers out for too long, and for 65,536 operations after 32 reads in 4,096 operations were turned away.

## What had to be got right

- **Pages change keys.** After `RENAME a b`, a write to `b` edits pages that an overtaken reader of `a` still has open, and so does a sweep after `DEL`. So while any overtaken reader lives, every edit is a copy, whatever its lock.
- **What is not in records.** A reader goes by one catalog and one time. A flush, a swap, a new space, an upgrade or the next entry's time begins a new *generation*, which stops the readers of the old one.
- **A read must name its state.** Reads between writes compare versions. Each lock keeps the version of its last write, and a read's is the highest of those and the published one. Giving locks only to lone reads would have been simpler, but one pipeline in 4,096 operations would then have turned them off.
- **Dry runs edit in place too,** and then undo. They lock like any write. Locks go by the space of a record, and not by the call that opens it, since a preflight opens its keys by another call.

`publisher_test.cc` stops readers on fibers at random, and holds each answer against the state that it names. It finds both planted bugs. The second was not found until a reader could be stopped between its check and its use of a record.

## What it gains by itself

[The table of counts](plain-path.md#what-it-gains-by-itself) has it beside snapshots, with and without the plain path. A write of the game takes 1,850 instructions fewer and half the allocations, and misses the data cache 124 times for 162. A read takes 180 more, and touches one more cache line that the other core may have.

## What the clock shows

**At 50,000 a second from pooled clients, locks are no faster than snapshots.** The runs are those of [the plain path](plain-path.md#what-the-clock-shows), which gives the method: three of 30 s each, by turns.
*Snapshots* is c929b6b9 with `keeps_versions` in `publisher.cc` always true. It had its own `make build`, and so its own profile.

| | limits held | µs an operation | cores of the two serving threads | seconds that missed | read/write p99, ms | MB/s written |
| --- | --- | --- | --- | --- | --- | --- |
| locks | yes, no, yes | 36.7, 37.5, 36.6 | 1.76, 1.76, 1.76 | 5, 11, 3 | 3.3/10, 24/60, 3.1/11 | 21, 47, 18 |
| snapshots | yes, no, no | 36.6, 35.9, 36.6 | 1.76, 1.70, 1.73 | 1, 10, 9 | 3.2/11, 16/25, 16/28 | 20, 38, 36 |
| 0.6.0 | no, no, yes | 38.0, 35.6, 36.5 | 1.83, 1.68, 1.76 | 16, 9, 6 | 557/721, 6.0/15, 4.5/14 | 25, 45, 18 |

Locks took less processor time than snapshots in no round, but all six figures lie within 0.6.0's range. That range is wider than the 1.5 µs we hoped for, so the runs neither show that gain nor rule out a smaller one.
For these two programs, the limits held in just the runs that wrote about 20 MB/s.

We did not count for how much of these runs the publisher had gone back to snapshots by itself, nor time snapshots with multiplexing clients.

## Wrong guesses, and what is left

- **That an overtaken reader is rare enough to throw.** Each publication began a generation at first, and unwinding had 0.3% of all samples or more. Now only a new time does, and the reader ends as a cold one does.
- **That each read could name its state by its own keys.** A tester (a model) found that `WATCH`, which opens no key, then named an earlier state than the `GET` before it had shown: 167 of 2,257 transactions were discarded for no change. A thread's version now only rises.
- Multiplexing clients gain less or nothing, by reasoning: each read between two writes is lent a snapshot, and then every write copies again. Those snapshots could rest on their own keys.
- Publishing still allocates a copy of the catalog, once for each entry and batch of replies.
