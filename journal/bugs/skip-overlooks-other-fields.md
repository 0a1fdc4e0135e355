# After a skip, a script wrote to another field, and the restore exited with 0

Found by: a tester of the connectors (a model), on the real system.

## How it showed

A script that had raised a hash's `swords` now raised its `refusals`. Another took an older job, by `ZRANGE` and `ZREM`. Neither was named.

## The cause

[The comparison](skip-changes-later-writes-in-silence.md) covered each call's command and keys, and nothing inside a key.

## The fix

It now covers the fields, members and entries that the plain writes of hashes, sets and sorted sets name, and `LREM`, `XDEL` and `XACK`. Comparing all arguments would name every script that reads a balance and writes it back.
A script that differs only in a value, in a range or index, or in a field of `HSETEX` or `HEXPIRE`, is still not named.

## Test

`test_a_write_that_the_kept_data_defeats_is_named`.
