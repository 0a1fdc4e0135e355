# A short read counted as huge, and the write behind it was late

Found by: the simulator, in seed 43010717 of 39a5760.

**How it showed.** A `PERSIST` behind a `STRICT LLEN` got its reply after 2,062 ms. Nothing was lost or wrong.

**Cause.** The simulator had the read pinned, as one is that has waited 16 times for the disk, and then overtaken by writes. It waited 2 s for a checkpoint to run on. Any lone command that gets that far counts as a huge read,
which has no deadline, and what is behind it starts its time afresh. We have not seen it on real processes.

**Fix.** A lone command is huge once a try at it has met 128 records or 4 MB, done 1,024 units of work, or begun to send its reply in parts. Its waiter keeps that from one try to the next, so a huge read that writes have
overtaken is still huge while it waits for its checkpoint.

**Tests.** `LongRead.OfLittleDataIsNeverHuge`, on a pin and on a checkpoint. The two after it hold the other side: a read of much data keeps its time.

**Cost.** Such a short read, and the writes behind it, are now refused where they were answered late.
