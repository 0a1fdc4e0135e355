# A following backup ended at one bad read

Found by: a tester of the fixes (a model). No release had it.

## How it showed

Its disk failed reads for 1.5 s. It ended with "is damaged", though it could be restored.

## The cause

It reads its files again now and then, and took the first failure for final.

## The fix

It checks again twice a second, for 5 s and at least once, and goes on copying. Until a check passes, it does not tell the replicas that it is recent.
Two more checks, 2 s apart, were too few for the tester's disk, which failed for 1.5 s of every 2.
Another tester (a model) then failed the reads of the whole directory. A failed look at a log file's header or at `contents` still ended it at once, and now gets the same 5 s.

## Cost

Real damage ends it 5 s later, or one reading later if that takes longer.

## Test

`test_a_following_backup_outlasts_one_bad_read`.
