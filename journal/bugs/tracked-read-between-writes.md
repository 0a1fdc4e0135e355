# A tracking client was never told of a change to what it had read between two writes

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** With `CLIENT TRACKING`, a long read between two writes cached a value that had already been replaced, and no invalidation
ever came (the cases `ordering/tracked-script-between-writes` and `tracked-read-behind-own-write`).

**Cause.** A late rider finished on a pinned state while later writes ran. Its keys were remembered when it ended, after the changes. A read that
runs by itself has a rule for that, and riders lacked it.

**Fix.** [Riders are gone.](../reads-between-writes.md) A logged read ends at its place, before the next operation, and any other runs by itself.

**Test.** `test_a_long_read_between_writes_is_invalidated` in `tests/test_pipelines.py`.

**Cost.** None of its own.
