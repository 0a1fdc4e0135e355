# An export missed that its target's counts were reset

Found by: a tester of the fixes (a model). No release had it.

## How it showed

A write failed at the target's limit. After `CONFIG RESETSTAT` and a reader's transactions, the next export left that write out and said "has every write".

## The cause

The export [goes by the target's count of failed writes](export-guesses-what-failed.md), unless the counts have begun anew. It told that by a lower count of `EXEC`, which readers raise again.

## The fix

It counts `SET` instead, which only the export sends. The count of failures is trusted only if that has also grown by the export's own two, since the one that takes over could restore a count of one.
Another client that sends `SET` to the target, which the manual forbids, can still hide a reset.

## Test

`test_a_failed_write_is_made_up_for_after_a_reset_and_a_readers_transactions`.
