# `--flush` deleted an unrecorded shard of any size, if the cluster had one key in the file's slots

Found by: an engineer (a model), by reading; then shown on the real system.

## How it showed

A client had written two shards' keys, 1,500 each. `--flush` with a file of 700 of one shard's deleted the other shard. Release 0.5.0 refused that, so it was a regression, and not only of small shards, as we had said.
A file of 8 keys also deleted a shard of 1,000, and one of 30 a shard of 30, as on 0.5.0.

## The cause

Where the list of imports has no record, [the guard](shard-guard-misses-unrecorded-keys.md) asked only whether the file and the cluster had no slot in common, which takes many keys to mean anything, and which one key undoes.

## The fix

It also refuses if the cluster has a key in a gap where the file would have used 250 slots, were it a whole server's. And it refuses if three quarters of the cluster's other slots lie in one gap, by a chance of under 10^-9.

Numbered keys come in clumps, so each rule was tried on random numbered series that are no shards, 1,500 for each figure:

| rule | refused, of files with 50 keys over 200 random ones | the worst, where both are one numbered series |
| --- | --- | --- |
| a gap of 21 missed slots, about as in 0.5.0 | 190 | the same |
| a gap of 250 | 0 | 0; the longest was 152 |
| too many of the cluster's slots in one gap | 178 | 155 |
| **and three quarters of them** | 0 | 31 |

A test that counts how often the two alternate was built first. It missed a shard as soon as the cluster had a few newer keys of the file's own shard.

The cost: where the file and the cluster each hold only one short numbered series, up to 2% of such imports are refused, and need a `FLUSHALL` first.

## What no rule can tell

Take a cluster in which a client has set `a`, and a file of Redis 7.2 with only `b`. If the file is a whole server's, `--flush` must delete `a`. If it is a shard's, and `a` is of another, it must not. The file and the cluster are the same in both cases, byte for byte.
So one of the two is always wrong, and refusing both would refuse the first thing that a new user tries.

An older release's import leaves `ONCE` ids, but they are stored as hashes, and look like those of any client. Refusing after any new id would refuse every repeated import into a cluster whose clients use `ONCE`. That was not built.
`test_a_flush_spares_a_shard_that_an_older_release_has_since_imported_by_name`, with one key in each shard, is still expected to fail.

## Test

`test_nor_a_small_one_or_one_beside_its_own_keys`.
