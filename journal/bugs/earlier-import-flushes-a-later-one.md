# An import that was still checking flushed a later one

Found by: a tester of the connectors (a model), on the real system.

## How it showed

Two imports of one name began half a second apart. The second ended with 0, and clients wrote. Then the first flushed the cluster, loaded its old data, and ended with 0.

## The cause

An import took its name only after its snapshot, check and rehearsal. So the last to finish checking won.

## The fix

An import claims its name at its start, by a `ONCE` id of its own, and checks that claim before and after it takes over the ids that write (`src/tools/transfer/claim.h`).
Between default names that share slots, the order of the cluster's list of imports tells which started later.

Taking the writing ids at the start would be simpler, but then a damaged file would end a healthy follower. The cost is about a dozen more empty writes for each import, and one more id for each name.

## Test

`test_an_import_ends_one_that_still_waits_for_its_source`.
