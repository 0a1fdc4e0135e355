# Writes ran, and their replies were thrown away

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

A worker that read 2.5 s late, beside others' large downloads, lost 18 of 20 popped jobs (the case `ordering/short-pause-beside-large-reads`). So did one whose reply of 20 MB was followed by an
invalidation (`push-behind-large-reply`), one behind a cold read (`pops-behind-cold-read`), and any whose replies outgrew the spool (`unread-replies-fill-the-spool`, `promises/late-reader-*`).

## Causes

1. Three rules closed a connection for not reading, and none asked what it was owed. The one for pushes even counted replies as being behind.
2. A write was logged with no thought for its reply, whose size is known only once it has run. With no room, the reply became "the command ran, but its reply was dropped".

## Fix

**No close.** A connection is owed a write's reply from the write until it has nothing unanswered or unsent and 2 s have passed, since the same pipeline may still be arriving; and while a write waits in its input. Such a one is never closed for not reading.
One that is too far behind with pushes loses those, has the rest of its input refused, and closes when its replies have left.

Just to stop reading would hang a client that sends everything before it reads: our first version left `late-reader-past-the-spool` waiting for its timeout. So once nothing more
can be spooled for it, the rest of its pipeline is refused, which takes little room. It then finishes sending, and reads. A second slip kept that from happening: the spool was not yet
short, but had no room for the piece in hand.

A third: four clients each sent a transaction of 170,000 `SET`s before they read. The open transactions left each an allowance of 1 KB, and less than 16 KB is never spooled, so their `QUEUED`s jammed them. 0.3.0 closed them after 10 s, and
we now left them hanging. Such a connection may gather enough to spool (`Memory.AlsoWhileOthersHoldTheMemory`). Random pipelines on a node of 64 MB then showed a fourth: a read waited for memory, and its deadline
never came, as time does not count while its client leaves replies unread. That too now ends in refusals (`NorDoesItsReadWaitForEverForTheMemoryThatItsOwnWritesHold`). And a fifth: with the spool full and the buffers overdrawn, the refusals themselves had no room. They may now take the buffers to twice their size
(`AWriterThatSendsBeforeItReadsComesToReadThoughAllRoomIsGone`). Past that it still hung, until they were [packed](writers-that-never-read-hang-others.md). Every close that was taken away had been hiding a deadlock.

**Room first.** Each request's terms name the room that its node has set aside for the reply, in memory or in the spool. A reply's *weight* was already counted alike on every node,
written or not, so a request that outgrows its room bounces everywhere. It is sent again when that much can be had, or refused at its deadline.

| option | why not |
| --- | --- |
| apply waits for room | one client stops a node |
| set aside the most that the terms allow | that is 256 KB at the least, so a small disk would allow some 30 writes in flight |
| the server guesses, and nothing enforces it | the first large replies of a pipeline are all in the log before one has been seen |
| **a limit in the terms** | chosen. [The earlier objection](../client-memory.md#the-spool), that every node would have to build the reply, was wrong |

A bounce costs two rounds and voids what is behind it, so it has to be rare. A promise is an eighth of the free room, shared among the requests in flight, or twice the connection's recent
largest reply. In 6 s of multiplexed `game`, with 900,000 logged reads, 35 requests bounced for any cause. But of 13,000 connections that each popped 10 KB at one moment, 10,000 bounced and were refused. So a connection that
holds nothing is always promised the 16 KB that its socket takes at once.

The spool's slots went from 256 KB to 16 KB. A reply of 20 KB took a whole one, so its free room could not have been promised.

## Tests

`test_no_write_runs_whose_reply_has_no_room` in `tests/test_pipelines.py`, and in `Memory`: `OneThatHasWrittenIsNotClosedButRefusedSoThatItComesToRead`, `AWorkerThatReadsLateKeepsItsRepliesWhileOthersNeedTheMemory`,
`APushMayFollowAReplyOfAnySize` and `ASubscriberThatIsTooFarBehindStillGetsAnAnswerToItsWrite`. The simulator now bounces requests for room at random.

## Cost

Up to four bytes for each operation, from behaviour 3. Before that, [allowances stand in](replies-during-an-upgrade.md).
A client that writes and never reads keeps its share of the spool for as long as it stays connected. A reply's weight now decides outcomes at any size, so a change to any reply of over 1 KB needs a new behaviour version.
