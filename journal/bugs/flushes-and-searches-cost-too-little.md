# Endless scripts of flushes or searches ran for too long

**Found by** a tester of large jobs (a model). With 256 databases, `while true do redis.call('FLUSHALL') end` stopped all writes for over a minute. An endless `GEOSEARCH` took 5 to 10 s.

**Cause.** `FLUSHALL` cost one unit however many databases it looked at, and a long operation found each one's size by a linear search of up to 512 spaces. A search for places paid a quarter of a unit for each place, as a range does, though it computes several sines for it.

**Fix.** A snapshot's spaces are sorted. From behaviour 5, `FLUSHALL` pays a unit for each 4 databases, and a search 8, and one more for each place. Its sort can pause.

**Cost.** A search reaches the work limit with a fifth as many places: about 4 million in 256 MB.

**Tests.** `UnchargedWork.OfEndlessFlushesDoesNotGrowWithTheDatabasesInUse`, `Cost.OfFlushallCountsTheDatabases` and `Cost.OfASearchCountsThePlacesThatItTests`. In the tester's case, writes go on 0.2 s after the script's error.
