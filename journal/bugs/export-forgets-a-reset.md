# Killed runs of an export hid that its target's counts had been reset

Found by: an engineer (a model), by reading; then shown on the real system.

## How it showed

A write failed at the target's limit. The limit was raised, with `CONFIG RESETSTAT`, and the export was started and killed five times. The next run left the write out. Its comparison at the end found the key, so it claimed no success, but the target had to be emptied.

## The cause

A reset was [told by a lower count of `SET`](export-misses-a-reset-of-counts.md) than the bookmark's. Each run sets the bookmark, and so raises that count again.

## The fix

The target's count of writes, less the exports' own, falls at a reset, and no export raises it. That now counts as a reset too. The bookmark keeps the finding until the keys in doubt have been sent.

## Test

`test_and_after_a_reset_and_runs_that_were_killed`.
