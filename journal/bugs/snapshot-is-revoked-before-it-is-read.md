# A read's snapshot was revoked before it could be read

**Found by** a tester of reads among writes (a model). `INCR`, `GET` and then `DEL` of eight other strings of 9 MB gave the `GET` `INDOUBT` in 4 of 20 pipelines. [A cold read ahead of a flush](../reads-in-doubt.md) was known to risk the same.

**Cause.** A client thread gets its snapshot at the end of the loop's turn. By then the deletions had left more old versions than the cache keeps, and it had revoked the snapshot. Likewise a cache that was short of room let the store forget flushed data at once.

**Fix.** A lent snapshot is *spared* for its first 250 ms. If memory is short meanwhile, apply waits for it to end.

**Cost.** We had turned such a wait down, because a client that does not read keeps its snapshot. But the time counts from the snapshot's start, and none begins while apply waits, so such a client costs at most 250 ms for each quarter of the cache that is overwritten. Old versions may pass their share by what one operation replaces.

**Tests.** `Snapshots.ThatAreLent*`. The tester's case now answers 80 of 80.
