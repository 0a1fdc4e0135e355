# Going back from a standby was refused as a loop

Found by: a tester of the connectors (a model), on the real system.

## How it showed

After a move to the standby, its export to the emptied first cluster exited with "writes would go round for ever". No other export ran. No release had this.

## The cause

[The guard](export-to-its-own-cluster.md) refused any `SET` of the target's own bookmark, also that by which the first copy passes on the key that the ended export had left.

## The fix

A `SET` from the log counts, since that shows an export at work. That alone let a mistaken reverse export go on. [A later fix](reverse-export-ends-the-right-one.md) decides which of the two ends.
A first copy sends no `FLUSHALL` to a target that it has just found empty.

## Test

`test_a_former_standby_is_exported_back`, `test_nor_by_way_of_another` and `test_nor_by_way_of_one_that_has_keys_of_its_own`.
