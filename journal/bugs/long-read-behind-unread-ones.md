# A long read waits behind a hundred that nobody reads: still open

Found by: the case `bounds/long-read-beside-stalled-readers` on a loaded machine ([earlier work](slow-spool-closes-a-reader.md)).

**Test.** `SlowDisk.KnownFaultALongReadWaitsBehindManyThatNobodyReads`. Its node has no spool. Alone, its read of 8 MB comes from the cache at once.

**Cause**, from a trace of each read in that test. The hundred drafts grow side by side until memory is short, and nearly all then begin again on a checkpoint, where they are slow and have no deadline.
They hold all 27 lanes. The newcomer gets none, so it cannot prove huge, and is refused after 4.5 s. Nothing tells it from the others, since none has been sent a byte.

| tried | result |
| --- | --- |
| four spare lanes for the newest read, once it has waited a second | refused after 4.5 s as before. Reads that begin again are newer still |
| that, and no limit on frozen copies | the same |
| reads of frozen copies take only three quarters of the lanes | it began after 2.7 s, together with the others that waited. So its draft had no room either, and it was refused 4.5 s later without having begun on a checkpoint |

None was kept. Not tried: no deadline for a waiting read that is known to read much. It would then wait for the whole crowd, and none of the crowd would be refused.

**What a fix seems to need.** Lanes that frozen reads cannot take, and also drafts that take memory one after another, so that a crowd is not sent to checkpoints all together. Even so, a read that comes just after
a hundred like it waits for those, unless the newest go first.
