# Release 0.5.0 would have resumed an export in the middle of a write, at the wrong command

Found by: an engineer (a model), by reading. No release had it.

## How it showed

This release's export was killed while it staged a large value. The export of 0.5.0 accepted its bookmark, and then aborted, since that cluster's behaviour was too new for it. During an upgrade it would have gone on, and added the rest to the old value. That was not shown.

## The cause

Release 0.5.0 reads the bookmark's first six numbers and ignores the others. It counts a write's commands another way, and knows no staged key.

## The fix

In the middle of a write, the sixth number has a `#` before it. Release 0.5.0 then exits with 1, and advises to empty the target. This release can still go on from there.

## Test

`test_the_previous_release_does_not_go_on_in_the_middle_of_a_write`.

**Since 0.7.0** that release [no longer runs beside this one](../rolling-only-from-0.6.0.md), and what served only for that is gone, with its tests.
