# `KEYS` got `TRYAGAIN` for ever among long names

Found by: a tester of memory (a model), on a real, idle node.

**How it showed.** With 3,000 names of 6,000 bytes in 64 MB, `KEYS z*` was refused each time, with an error that blamed the disk.

**Cause.** It listed 2,048 names a step, whatever their length. That passed the limit on bytes, and a read that has begun to stream can only be abandoned.

**Fix.** A lone read's step is sized by the mean size of the database's records. `DBSIZE` and `RANDOMKEY` list in the same steps.

**Test.** `test_long_reads.py::test_keys_lists_names_that_are_too_long_to_hold_at_once`.
