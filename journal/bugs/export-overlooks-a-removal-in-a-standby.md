# An export said "has every write" of a standby that had lost a library

Found by: an engineer (a model), by reading; then shown on the real system.

## How it showed

Another client ran `FUNCTION DELETE` in a standby. The export ended with 0.

## The cause

A standby counted a request in `applied_writes` by the bytes that it had changed, and a removal changes none. So the export saw no [reason to compare](export-overlooks-other-writers.md).

## The fix

A request that leaves fewer records than it found counts too.

## Test

`test_nor_is_one_whose_values_were_changed`, with `FUNCTION DELETE`.
