# A pipelined DBSIZE got INDOUBT as keys expired

**Found by** a tester of reads among writes (a model), with 5,000 keys that had one deadline.

**Cause.** Past 2,048 overdue keys, `DBSIZE` waits for a sweep. A read on a snapshot cannot, and was given up. So was `RANDOMKEY` among many overdue keys.

**Fix.** On a snapshot both go on. `DBSIZE` opens the overdue keys, or lists all keys if over an eighth are overdue.

**What stays.** With 100,000 keys in 64 MB, beside pipelines of `RANDOMKEY` and of scripts that count, 83 of 128,000 were still in doubt. By reading: each count is then a long read, so small a node runs one of those at a time, and some pass their deadline as they wait.
`test_dbsize_is_answered_beside_scripts_that_count` is expected to fail.

**Test.** `NearADeadline.AReadOnASnapshotDoesNotWaitForASweep`. The tester's case had none in doubt among 1.5 million reads.
