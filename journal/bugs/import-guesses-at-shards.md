# An import guessed whether a file was a shard's

Found by: a review (by a model); a tester then showed it on the real system.

## How it showed

`--flush` with a shard's file of 20 keys from Redis 7.2 deleted the 1,005 keys of the shard before it. A whole server's file of 50 numbered keys was refused.

## The cause

[The guard](shard-import-deletes-other-shards.md) went by the longest run of empty slots.

## The fix

The guess is gone. A file from Redis 7.4 or Valkey 8 says whether it is a shard's, and one with several databases is not. Each other import records its slots, and 32 sample keys, in the list of imports.
`--flush` is refused if the cluster still has a sample key of an import with which the file shares no slot. Slots alone would not do, since they stay recorded after a `FLUSHALL`.

Two small whole servers of Redis 7.2 with no slot in common cannot be told from two shards, so the second needs a `FLUSHALL` first.
The guard does not know imports by 0.5.0, those whose samples have all been deleted, or those that have left the list, which holds at least the last 50. [Large ones are found by their keys](shard-guard-misses-unrecorded-keys.md).

## Test

`test_a_small_file_does_not_flush_what_may_be_another_shard` and `test_numbered_keys_do_not_pass_for_a_shard`.

## The end of it

Four more guards followed, by sample keys, recorded slots, gaps and the chance of a crowd in one gap. A shard of ten keys, one with few hash tags, and one with scattered slots still got through. A file does not have the fact, so from 0.7.0 `--flush` is refused with any file, and all the guards are gone.
The operator sends `FLUSHALL`, and so says what is meant. Test: `test_a_file_is_refused_with_flush`.
