# A small node that was killed escaped its size check

Found by: a review, and shown on real processes by a tester (a model).

## How it showed

A node with 64 MB joined larger ones, lowered the limits, and was killed before it had checked the values that were written meanwhile. Started again, it served a field of 6 MB.

## Cause

Only its memory said that it owed the check. Once the limits are its own, nothing in the data tells a node that it is smaller than those before it.

## Fix

The node writes a file `unchecked` before it proposes lower limits, and checks at every start while that is there. It removes the file once it has served for 10 s of the log's time
with nothing left to check, since a write that was accepted under the old limits may still be on its way. Checking at every start would need no file, but reads all the data.

## Tests

`SmallNewcomer.IsRefusedTooIfItLosesPowerOnceItHasLoweredTheLimits` and `OwesNoCheckOnceItHasServedForAWhile`.

A kill during a later check was listed as a known issue. By reading, the file stays while any check runs, and `StillOwesACheckThatOutlastsThatWhile` finds it there 15 s after a late write.

## Cost

Two syncs when a small node first joins.
