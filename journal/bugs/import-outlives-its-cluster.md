# An import went on in another cluster, or another history

Found by: a tester of the tools (a model), on the real system.

## How it showed

The cluster was restored at the same addresses while an import followed its source. The import went on, and ended with 0 though 1,000 of 3,000 keys were missing. With another cluster's node in `--to`, it wrote there.

## The cause

Only its first connection asked who answered, and `ONCE` takes any number of an id that it does not know.

## The fix

Each connection checks the cluster's id first, and another cluster's node counts as down. After a new connection, the import also sends another command under its last confirmed number. If that runs, the write was given up, as by a rebuild, and the import ends with 1.

The cost: one round trip for each connection, and one empty write after it.

## Test

`test_an_import_does_not_go_on_in_another_cluster` and `test_nor_in_a_history_that_has_lost_its_writes`.
