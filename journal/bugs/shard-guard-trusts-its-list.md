# `--flush` took an import that it had no record of for no import

Found by: an engineer (a model), by reading; then shown with the real 0.4.0 and 0.5.0.

## How it showed

A small shard came in by 0.4.0, or by 0.5.0 with `--name`. `--flush` with another shard's file from Redis 7.2 deleted it. So it did a recorded shard whose 32 sample keys were gone.

## The cause

[The guard](shard-guard-misses-small-shards.md) took a missing entry, or a missing sample, as evidence that no shard was there.

## The fix

The samples are gone: any key in the slots of an earlier import counts. And the list is believed only if it provably goes back far enough. Every import of every release leaves `ONCE` ids, which are never deleted.
So an import that finds none (`once_records` in `INFO`) adds the entry `first`. With neither that nor `emptied` in the list, every key outside the file's slots counts. That also covers entries that have left a full list.

The cost: a cluster whose clients used `ONCE` before its first import of this release needs one `FLUSHALL` before `--flush` with a small file from Redis 7.2 or older.

An older release's import that runs after this release's first is still known only by its default name or by its many keys. Refusing every file that may be a shard's would close that too, but would refuse the ordinary use of `--flush`.

## Test

`test_nor_those_of_one_that_left_no_entry` and `test_nor_the_last_key_that_is_left_of_a_shard`. `test_nor_does_an_exported_file` now shows that two exported files in a row are not refused, which was listed as a fault but was gone already.
