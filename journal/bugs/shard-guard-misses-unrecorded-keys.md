# `--flush` with a shard's file deleted a shard of which there was no sample

Found by: a tester of the connectors (a model), on the real system.

## How it showed

One shard came in by release 0.5.0, or was empty when an import began to follow it. `--flush` with another shard's file from Redis 7.2 deleted its 10,000 keys, where 0.5.0 had refused.

## The cause

[The new guard](import-guesses-at-shards.md) went by the samples in the list of imports alone.

## The fix

It also compares the slots of the cluster's keys with those of the file, and refuses if they have none in common where chance would give twenty. The old test, of long runs of empty slots, would again refuse small files of numbered keys.
This costs a scan of the cluster before such a flush. An unrecorded shard is still missed if it or the file is small, or if the cluster has some keys of the file's own slots too.

## Test

`test_a_large_file_does_not_flush_a_shard_that_no_import_has_recorded`. `test_a_flush_spares_a_shard_that_another_program_wrote` is expected to fail, for a tiny shard, few hash tags and scattered slots.
