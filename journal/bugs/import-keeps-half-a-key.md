# An import that was run again left half of an expired key

Found by: a tester of the fixes (a model). No release had it.

## How it showed

An import was killed in the middle of a large sorted set with a deadline, and run again with `--replace` after that deadline. It exited with 0, and 4,000 of the 300,000 members stayed, with no deadline.

## The cause

A key that goes in pieces got its deadline with the last. The second run used to delete the rest, until it began to [leave expired keys out](expired-key-replaces-a-live-one.md).

## The fix

The first piece has the deadline. If the key expires half way, `LOCKSTEP EXTEND` answers "no such key", which the import now accepts for a key with a deadline.
`SETRANGE` and a piece of a hash with deadlines on fields would create the key anew, so each has a `PEXPIREAT` in its transaction.

The other way was to delete expired keys whenever an earlier import is unfinished. That would delete live keys of those names again, and would not help if the import is never run again.

## Cost

One more command for each piece of a long string or such a hash, if the key has a deadline. A part that release 0.5.0 has left has no deadline, so after its interrupted import give `--flush`.

## Test

`test_no_part_of_a_key_outlives_its_deadline`.
