# One shard's import deleted the other shards' keys

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

The cases `operating/import-shard-*`, all with status 0. A `FLUSHALL` on one shard was repeated on the whole cluster. An import whose link broke advised `--flush`,
which did the same. And slots that moved by Valkey's `CLUSTER MIGRATESLOTS` went unnoticed under `--skip-unsupported`: the old shard's
deletions arrived after the new shard's copies.

## The cause

The import took its source for the owner of the whole cluster. That is as wrong for any source under `--replace`, which promises to keep other keys.

## The fix

Under `--replace` or from a shard, the import [knows which keys are the source's](import-drops-late-writes.md). `FLUSHALL` and `FLUSHDB` scan the cluster and delete those. A `SWAPDB` that would
move others stops it.

A live shard is asked for its slots. `--flush` deletes those alone, and only keys in them make the cluster count as not empty. Changing just the advice to `--replace` was
rejected: that brings back every key that the shard deleted meanwhile.

Moving slots are seen by their result, not only by one command's name: the slots are asked for again after the snapshot and at the cut-over, and a write outside them stops the import.

`FUNCTION LOAD` is sent to every shard, and the second import failed on it; it now replaces.

## Tests and cost

`test_a_shard_*` and `test_with_replace_*` in `tests/test_following.py`. A flush from such a source takes a scan of the cluster, and readers see its keys go one batch at a time. With `--flush` or
`--follow` the source must allow `INFO`, and a shard `CLUSTER NODES`.

## A shard's file

`--flush` with one shard's RDB file still emptied the whole cluster, with status 0, and the error for a cluster that has keys advised just that flag.

Redis 7.4 and Valkey 8 mark a shard's file with the slots in which it has keys. Older ones do not, but a whole keyspace is spread over all slots: a run of empty slots that chance would leave less than once in a billion
gives a shard away, from about 23 keys for a third of the slots and 36 for a half. A smaller file of Redis 7.2 or before cannot be told from a whole server's.

Neither kind says which of its empty slots are its own. Deleting only in the used ones was rejected, since it would keep keys that the shard has deleted. So `--flush` is refused, before anything changes, if the cluster has
keys in slots that may be others'. It costs a scan of the cluster. The hash is linear, so a whole server whose only keys are one numbered series can look like a shard: in 500 random series each, 2 to 3% did at 30 to 100 keys, 0.4% at 1,000 and none at 5,000. Tests: `test_a_shards_file_does_not_flush_other_shards`, and `test_a_whole_servers_file_flushes_everything` for false alarms.
