# A long reply was cut off when writes overtook its read

**How it showed.** An `MGET` of 300 strings of 1 MB, beside a client that replaced 20 of them a second, got a part of its reply and then a closed connection (the case
`admitted/long-read-beside-writes`).

**Cause.** A long reply left as it was made, at the pace of its client. Its pinned state is lost when the history outgrows a quarter of the cache, or a flush or a replaced long string takes what
it still wants. After the first byte there is no way to say so.

| option | verdict |
| --- | --- |
| pin the store's snapshot too | Always answers. But it needs a second way to read the disk, or a checkpoint and a cold cache for each such read; and a slow client then holds disk space, so it has to be cut off after all. Not built |
| make writers wait for the reader | one slow client stops the node |
| **keep the reply back until it is whole** | chosen |

**Fix.** The parts gather in a draft, in memory while that is plentiful and then in the spool. A read that is overtaken begins again, and the third time gets `TRYAGAIN`.
The pin now lasts only as long as the node takes, not the client.

The first version lost replies: a draft that joined a queue with unsent bytes moved a string onto itself, which emptied it. Every new test had one long read on an idle connection. An older one, with
several in a pipeline, hung. `Pipeline.LongRepliesInARowAllArrive` now shows it.

**Tests.** `Pipeline.NoPartOfALongReplyLeavesUntilItsReadIsSure`, and `test_a_reply_is_whole_though_its_keys_are_replaced_before_its_client_reads`.

**Cost.** The first byte comes later, and what is over about 6 MB is written to disk and read back. In the case above all five reads are now refused, and none is answered: the strings are replaced unread, which takes them from any pin.

**What is left.** A reply that has no room in the spool, 480 MB by default, leaves as it is made, and is still cut off if writes overtake it. Refusing it would end reads that work today, so that is done only if a write waits behind it.
`test_a_reply_larger_than_the_spool_is_not_cut_off` shows it.
