# An import took an error for an empty cluster

Found by: a tester of the tools (a model), on the real system.

## How it showed

While very many keys await their sweep, `DBSIZE` can be too much work. An import with neither `--flush` nor `--replace` then overwrote live keys. It took a lowered work limit.

## The cause

It summed the replies' numbers, and an error's is 0.

## The fix

A database that cannot be counted is scanned.

## Test

`test_a_cluster_that_cannot_count_its_keys_is_not_empty`.
