# `restore --skip` dropped a write that now passed the work limit

Found by: a tester of the fixes to `--skip` (a model), on the real system.

**How it showed.** A transaction read a deleted collection and raised a counter. With the deletion skipped, the read passed the work limit, and the acknowledged write was undone. The status was 0.

**Fix.** A restore no longer runs the reads of a transaction, whose replies nobody gets, unless `ONCE` has to remember them. Any other request that had run and is now undone is counted and named, with status 1.

**What stays.** A script's reads decide its writes, so they must run. Lifting the limit was rejected: on the other data a script may never end, or need more memory than there is. Nodes still run all reads, and say nothing.

**Test.** `test_no_write_is_dropped_in_silence_for_work_that_the_skip_has_added`. It costs nothing.
