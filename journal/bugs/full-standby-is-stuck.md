# A standby was stuck for good once the cluster had been full

Found by: a tester of the connectors (a model), on the real system.

## How it showed

Clients wrote until `OOM`, and then deleted all their keys. The standby was as full, refused the export's bookmark, and so never got the deletions.

## The cause

Each transaction has a `SET`. And two clusters with equal data are not full at quite the same write.

## The fix

After an `OOM`, the export begins its transactions with `LOCKSTEP SET admitted yes`, which lets them use the sixteenth that a full cluster keeps for commands such as `EXPIRE`. It is for administrators, and needs behaviour 5.

A bookmark that does not grow would let only pure deletions through, and not the last writes before them. Knowing the export by its key's name would give the reserve to any writer.
At first this was a command of its own. The tests of upgrades showed that older nodes then differ over a script that calls it, or a user's rule that names it.
A Valkey at its `maxmemory` refuses every transaction, and has to be given more.

## Test

`test_a_standby_that_is_full_gets_the_writes_before_the_deletions`.
