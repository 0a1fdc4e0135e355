# `--flush` still deleted a small shard that 0.5.0 or `--follow` had brought in

Found by: an engineer (a model), by reading.

## How it showed

A shard was empty when an import began to follow it, and then got one key. `--flush` with another file deleted it.

## The cause

[The guard](shard-guard-misses-unrecorded-keys.md) knew a shard by samples from its snapshot, or by statistics that need many keys.

## The fix

A live shard's exact slots are recorded, and any key in them counts. The default names that 0.5.0 left in the list are turned into such records before a new import takes them. That release named a file by all slots, so any key outside the new file's slots counts then.

The cost: such a cluster can need a `FLUSHALL` before its first `--flush` with a small file of Redis 7.2, even a whole server's. Lockstep's own files now say that they are whole, and are never refused.
Refusing wherever the cluster has unknown keys was rejected: that is the ordinary use of `--flush`. So an import that left no record at all was still known only if it was large, until [the next fix](shard-guard-trusts-its-list.md).

## Test

`test_nor_does_a_small_one_flush_the_keys_that_came_while_a_shard_was_followed`, `test_nor_those_of_an_import_that_left_only_its_name` and `test_nor_does_an_exported_file`.
