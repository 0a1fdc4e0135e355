# Apply waited for a read that nobody had started

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** After a transaction of 20 `ZADD`s on a board far larger than the cache, a node applied nothing more. The case is `storage/zadds-on-huge-board`.

**Cause.** `Cache::admit` made a placeholder for a load, and left it to the caller to issue it. A long write had missed a page; during a pause the page arrived and was evicted again; `Txn::glance` admitted it
anew, and then `find` returned the transaction's own old placeholder without issuing anything. At its end the transaction waited for that load.

**Fix.** `admit` puts every load in the trickle, and issuing only moves it ahead. No caller can leave one behind.

**A second fault in the same place.** A glance is free, and one that misses falls back on `find`, which charges. That was held to be harmless, as the run is then cold. But the charge may pause, and if the record arrived in
that pause, the run stayed warm, with one unit and one record more than on other nodes. A script's `os.clock`, or a write right at its limit, would then differ. It was found by reading, and
never seen on a cluster. Now that fallback always makes the run cold, also if it throws.

**Tests.** The first two of `glance_test.cc` take each path step by step. `ColdRun.OfManyBatchesOnABufferedSetEnds` and `RandomColdRuns` hang without the first fix. Neither caught the second, which needs a
pause at that very unit.

**Cost.** Linking and unlinking a list node for each miss.
