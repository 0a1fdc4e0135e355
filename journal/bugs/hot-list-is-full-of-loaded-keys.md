# A returning node read a whole cache of records that nobody had asked for

Found by: the case `outages/paused-node-keeps-its-cache`, which [failed beside other load](cases-that-fail-beside-other-load.md).

**How it showed.** For 10,000 hot keys a node reloaded 33,000 records, while it served. Its reads came to 2,458 bytes for each hot key that a client asked for, where a cold one takes 1,818.

**Cause.** The write that brings a record into the cache counts as a use, and one use was enough for the list. So a bulk load left a cache full of "hot" records.

**Fix.** A record on probation needs two uses, as it does to stay in the cache. A reloaded one is given two.

**Result.** The case held, with 0 bytes for a hot key.

**Cost.** A record that was written and never read is cold after a restart. Simulated tests suggest that a cold read, or a write of a cold key, counts twice, so those are still listed.

**Test.** `AReturningNode.ReadsNoRecordsThatWereOnlyWrittenThroughAnother`.
