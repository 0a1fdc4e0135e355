# One shard's import deleted the other shards' keys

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
