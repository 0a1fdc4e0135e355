# A restart of the target hid its evictions

Found by: a tester of the connectors (a model), on the real system.

## How it showed

A target evicted 1,000 sessions and then gave `OOM`, with which the export ended. It was restarted with more memory, and the next run said "has every write".

## The cause

[The check](export-overlooks-evictions.md) ran every ten seconds and at a clean end, but not at `OOM`, which is just when keys have been evicted. A restart sets `evicted_keys` to 0.

## The fix

The export also checks whenever the target refuses a transaction, or a command meets a limit. A full target refuses the note that it differs, so the export then deletes its bookmark, and a later run finds keys that are nobody's.
Evictions still go unnoticed if the target restarts before the next check, as it may while the export is down after a kill.

## Test

`test_nor_once_it_has_been_full_and_has_forgotten_them`.
