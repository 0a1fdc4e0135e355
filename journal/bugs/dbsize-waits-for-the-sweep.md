# A pipelined DBSIZE still got INDOUBT on a small node

Found by: an engineer (a model), as what [the first fix](dbsize-in-doubt-as-keys-expire.md) had left. With 100,000 keys expiring in 64 MB, two connections got 45 and 46.

**Cause.** Writes passed a `DBSIZE` whose trial was short. Once the keys had expired, each such read had to count them all on its own snapshot, and could no longer be refused or wait for the sweep.

**Fix.** No write passes `DBSIZE` or `RANDOMKEY`. They then run when they are first, on the present state, where they can wait for the sweep. Two runs of that test gave no error of any kind.

**Not taken.** To hold writes back only while many keys are near their deadline would be one more guess, and a write in flight can set those deadlines.

**Cost.** In a pipeline, the writes behind these two wait for a round of the log.

**Tests.** `Pipelines.NoWritePassesAReadThatMayHaveToAwaitASweep`, and `test_dbsize_is_answered_beside_scripts_that_count` in `tests/unsteady/`.
