# A client that did read was closed while its reply waited for the spool

Found by: the case `bounds/long-read-beside-stalled-readers` on a loaded machine; traced by a model on the real system.

**How it showed.** Beside 100 clients that left an `LRANGE` unread, another's long read ended with a closed connection and no reply. It did so in 3 of 3 runs with the nodes' writes to disk held to 20 MB a second for each thread.

**Wrong guesses.** Busy cores: the case holds beside 100 busy loops on 3 cores. And that the close came [from the case's set-up](closed-in-place-of-an-answer.md), which is only one way to get it.

**Cause.** A connection counts as standing still if none of its replies leaves for a second, unless the node has nothing to send. A finished reply in the spool counted as something to send, though its next piece
was queued at the spool's one thread behind the others' megabytes. Memory was short, so the connection was closed.

**Fix.** While its socket has nothing left and its next piece waits for the spool, a connection is held up by the node, and its time does not run.

**Test.** `SlowSpool.AClientThatWaitsForItIsNotTakenForOneThatDoesNotRead` fails without the fix. On the slow disk the read was then answered in 2 of 2 runs.

**Cost.** A client that does not read is found only once its socket is full. On a disk that hangs, a client with a spooled reply waits until it gives up.

**Left.** That answer took about a minute, once after four `TRYAGAIN`s, since 2.7 GB of unread replies are made side by side with it. So the case, which allows 20 s, still fails on such a disk
(`SlowDisk.KnownFaultALongReadWaitsBehindManyThatNobodyReads`; [what was tried](long-read-behind-unread-ones.md)). A node cannot know that a client will not read until it has something to send.

A tester of the fix (a model) found an older fault beside it, which is [fixed since](large-read-starves-behind-the-spool.md). On a node of 64 MB with a slow disk, 100 writers that never read make another client's `GET` of 1 MB get `TRYAGAIN` for up to 40 s: in 4 of 12 runs before the fix, and 4 of 8 with it.
