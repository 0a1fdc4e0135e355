# A large read starved beside writers that never read

Found by: a tester of [another fix](slow-spool-closes-a-reader.md) (a model).

**How it showed.** On a node of 64 MB whose disk took 20 MB a second, 100 clients sent `GETEX` of 1 MB and read nothing. Another's `GET` of that value got `TRYAGAIN`.

**Cause.** Apply makes replies to writes until the client buffers are three quarters full, and then waits for the spool. It goes on as soon as one is on disk. A read's large reply must fit
under the same three quarters, so it never did: the buffers stood at 7.8 of 9.8 MB, nearly all of it waiting for the disk.

| option | verdict |
| --- | --- |
| apply waits sooner, or for the first waiting read | not tried: all writes would wait longer, also behind others' drafts, and the read would still go at the disk's pace |
| no read counts what waits for the disk | not tried: drafts and unread replies go to the spool themselves, so they would raise their own limit |
| **a reply that will most likely leave at once does not count it** | chosen |

**Fix.** A reply in one piece, of up to a quarter of the buffers, to a client that has nothing else unread or in flight, is admitted if only what waits for the disk is in its way. That ends at seven eighths of the buffers.

The first version changed little on a real node. A reply is weighed once it has been made, and it then counted as its own client's unread output.

**Tests.** `SlowSpool.ALargeReadIsAnsweredBesideManyWritersThatNeverRead`, which was a known fault. On real processes the slowest `GET` in 20 s took 0.6 s, where it was refused after 4.5 s (one run after, one before at this disk speed).

**Cost.** While the spool is behind, the buffers can pass their size by an eighth for such a reply. If its client does not read it after all, apply waits for that much more to be written.

**Left.** A reply in parts, or a larger one, still waits for the disk. A writer that never reads keeps its share of the spool, since its replies [may not be thrown away](write-replies-thrown-away.md).

**Later.** `Limits.KnownFaultAWriterThatNeverReadsKeepsItsShareOfTheSpool` shows that: beside three such writers, a client that reads late has a part of a pipeline refused that runs whole without them.
Until it reads, a stuck worker looks just like a client that never will, and the spool has the only copy of what it has popped. So room can be freed only by losing replies, or kept only by refusing every late reader sooner, even when it is alone. We changed nothing.
