# One source's flush deleted the keys of another import, which claimed success

Found by: a tester of the tools (a model), on the real system.

## How it showed

Two servers were followed side by side, each under a `--name`, and only the second with `--replace`. The first server got `FLUSHDB`, or `SWAPDB`. The cluster lost the second's 1,000 keys, and both imports said that it had every write.

## The cause

An import into an empty cluster took it for its own for good, and passed those commands on whole.

## The fix

An import now keeps track of its own keys if it has a `--name`, or if one with a name has followed into the cluster since that was last flushed. Any other looks at the list of imports before it passes on a flush or a swap, and exits with 1 if another has begun to load.
It looks again once the command has been applied, and then tells the other, which exits with 1 too. If it is killed between the two, an import that began in that moment is not told.

Keeping track in every import was weighed. That takes 15 to 30 bytes for each key, turns a flush into a scan, and refuses the scripts of Redis 4. An import with a `--name` now has those costs.

## Test

`test_a_sources_flush_spares_the_keys_of_a_later_import` and `test_nor_those_of_an_earlier_one_that_had_none_yet`.

## What the fix broke

Another tester (a model) saw a named import's flush of 10,000 keys in part, since its deletions go in batches, as they do for a shard or with `--replace`. Release 0.5.0 passed such a flush on whole, but deleted others' keys, which is worse.

We made the deletions one transaction, and a third tester (a model) found that worse. A flush of 300,000 keys took 13.7 s in place of 2.5, held up another client for 1.6 s, and came in parts all the same. One of 20,000 cold keys on a slow disk got `TRYAGAIN` until the import ended, in three runs of three.
So that was undone. `test_a_sources_flush_is_one_write_also_with_a_name` is expected to fail.

## Since 0.7.0

A follower takes no `--name`, so its name is always its slots, and any import that flushes those ends it. The entries for named followers are gone. A flush by a client that is no import is still not noticed, as no other write of a client is.
A flush in a shared cluster [is one staged write](../import-mode.md#a-flush-in-a-shared-cluster). Tests: `test_a_follower_is_refused_with_a_name` and `test_with_replace_a_sources_flush_is_one_write`.
