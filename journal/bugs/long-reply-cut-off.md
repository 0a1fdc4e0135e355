# A long read was cut off, or refused for good, when writes overtook it

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** An `MGET` of 300 strings of 1 MB, beside a client that replaced 20 of them a second, got a part of its reply and then a closed connection (the case
`admitted/long-read-beside-writes`).

**Cause.** A long reply left as it was made, at the pace of its client. Its pinned state is lost when the history outgrows a quarter of the cache, or a flush or a replaced long string takes what
it still wants. After the first byte there is no way to say so.

## First half: no byte before the last

The parts gather in a *draft*, in memory while that is plentiful and then in the spool. The pin lasts only as long as the node takes, not the client.

The first version lost replies: a draft that joined a queue with unsent bytes moved a string onto itself, which emptied it. Every new test had one long read on an idle connection. An older one, with
several in a pipeline, hung. `Pipeline.LongRepliesInARowAllArrive` now shows it.

That made the case hold, but only by refusing: each try was overtaken like the last, so five reads of five got `TRYAGAIN`. And a reply with no room in the spool was still cut off.

## Second half: a state that no write can take

| option | verdict |
| --- | --- |
| make writers wait for the reader | one slow client stops the node |
| read a long string's pieces before erasing them | mends this case, and neither a flush nor a `KEYS` beside 50,000 writes a second |
| spill the history to disk | each changed record still needs its mark in memory, so it only moves the limit |
| refuse whatever has no room in the spool | ends reads that worked: 12 MB on a `--disk` of 256mb, or one largest string at the defaults |
| **begin again on a checkpoint** | chosen |

*Wrong guess: that needs a second way to read the disk.* We had turned it down for that. A snapshot's `get` and `scan` make a read-only store in 80 lines, and a second, small cache over it lets the same
runner run any command or script unchanged. The pin is still tried first, since it finds hot records and costs no checkpoint.

A reply with no room still has to leave as it is made, and a checkpoint removes only one way to fail: the read can also meet a deadline, or the work limit, after its first part. So it is *rehearsed*: run to its end
with its parts thrown away, and then again with the same state, time and seed.

A checkpoint that is held keeps disk space. It slows the writers by the brake that copies use, and gives way like them if the disk runs out all the same; a draft then begins again. A reply that has begun cannot, so it is refused
beforehand unless the disk could hold all the data twice.

The first version passed `--memory`: 171 MB of 128 under six such readers. A read's cold runs gather up to a whole operation's records, and it keeps them while it streams and shares its turn. The node's cache bounds that for all reads
together, but each checkpoint's cache allowed it anew, 31 MB each. There a lone command now waits at each miss from the start, and the peak was 88 MB (`test_reads_of_several_checkpoints_keep_within_the_memory`).

**Tests.** `Sliced.NotEvenAFlushOvertakesAReadOfACheckpoint`, `ARehearsedReadHandsOverNothingIfItWouldFailLater`, `Pipeline.NoPartOfALongReplyLeavesUntilItsReadIsSure`, and in `tests/test_long_reads.py`
`test_a_reply_larger_than_the_spool_is_not_cut_off` and `test_a_long_read_is_answered_with_one_state_beside_steady_writes`. The simulator now overtakes long reads at random. In the case, five reads of five arrive whole.

**Cost.** The first byte comes later, and what is over about 6 MB is written to disk and read back. An overtaken read costs a checkpoint, a 32nd of the cache and four threads, and finds everything cold. A reply with no room is made
up to three times. On a disk that is over about two fifths full of data it is refused, where it used to be sent.

**What no fix can remove.** A node cannot keep a reply for ever. A client that all but stops reading is closed once others need what it holds: its turn, its share of the spool, or the disk that new data has filled meanwhile (`Limits.KnownFaultAClientThatStopsReadingALongReplyIsClosed`).

## When the node replaces its copy

Found by: a model that tried to break the fix above, on the real system.

A checkpoint ended with its store. So a reply with no room in the spool was cut off if its node had fallen behind the log, or been dropped from it, as after a long pause.

| option | verdict |
| --- | --- |
| spool the rest | it has no room there, may be larger than the disk, and the node would wait until all of it was made |
| run the read again on the new copy, and go on if what has left is the same | a node is behind because much was written, so it seldom would be |
| wait for the reply, however long it takes | a slow client would keep the node from all the others |
| wait for a bounded time | the first fix: 3 s and 1 s for each 32 MB stored, but not past a standstill of 2 s. Slower clients were still cut off, and the node answered `LOADING` for longer |
| keep the files open after they are removed | the new store writes over files that it no longer needs, their bytes would count nowhere, and closing the last descriptor frees their blocks on the loop |
| **lend the checkpoint's tables to the next store** | chosen |

*Wrong guess: the files cannot be kept, because the fetch opens a store of its own.* A store already knows how to keep tables for a snapshot: it counts them, does not write over them, puts off merges that would free nothing,
and says when it is short of disk. It only had to learn of the earlier store's. A closing store notes its tables, weakly. The next one opens those that are still read, and shares their indexes, so a table is *lent* for
as long as its index has another owner, and no index is in memory twice. The long reads now belong to the node, not to one copy, so the limits on checkpoints, the brake and giving way hold across a replacement as they do without one.

We first dropped the wait altogether. A model that tried to break that filled 41% of the disk and replaced all of it: the fetch was short of room at once, and a client at 35 MB a second, whose reply the wait had saved, was closed after 0.7 s.
So the same bounds now apply to the fetch's wait for room, and only to that.

A copy that is damaged or outvoted still takes its replies along, as does a store that has to be emptied. Their bytes may be wrong, or gone.

**Tests.** `ThreeNodesAndAHugeReply.*`, `AHugeReplyOnASmallDisk.*`, `RunStore.KeepsAndCountsTheTablesThatAClosedOneHasLent`, and `test_a_reply_larger_than_the_spool_outlasts_its_nodes_copy`.

**Cost.** A second descriptor for each lent table. A fetch shares the disk with the old checkpoint until the reply ends, or until it has waited that long for room, at which the client is closed. A node cannot both keep the old data and take the new on a disk that does not hold the two.
