# A short read can count as huge, and the write behind it is late

Found by: the simulator, in seed 43010717 of 39a5760. **This is still open.**

**How it showed.** A `PERSIST` behind a `STRICT LLEN` got its reply after 2,062 ms. Nothing was lost or wrong.

**Cause.** The simulator had the read pinned, as one is that has waited 16 times for the disk, and then overtaken by writes. It waited 2 s for a checkpoint to run on. Any lone command that gets that far counts as a huge read,
which has no deadline, and what is behind it starts its time afresh. We have not seen it on real processes.

**Not fixed.** A read should count as huge by what its earlier tries have touched, which is not kept from one try to the next. Getting that wrong would refuse the writes behind reads that really are huge, so it needs more testing than was left.

**Test.** `Sliced.KnownFaultAShortReadThatWaitsForACheckpointCountsAsHuge`.
