# Skipping a CONFIG SET took databases away, and flushed the wrong one

Found by: a tester of backups and restores (a model).

**How it showed.** After `restore --skip` of `CONFIG SET databases 256`, writes to database 20 were gone. In `MULTI`, `SELECT 21`, `FLUSHDB`, the `SELECT` failed, so database 0 was flushed. The restore exited with 0.

**Cause.** Later requests rely on the databases, as they do on loaded scripts, but only scripts and libraries were kept of a skipped operation. And a request for an absent database returned before it was noted as failed.

**Fix.** In a restore, a skipped `CONFIG SET` still adds its databases, and changes nothing else. Such a request is noted as failed, and a call's database is part of what is [compared](skip-changes-later-writes-in-silence.md).

**Test.** `test_the_databases_that_a_skipped_setting_added_stay`.
