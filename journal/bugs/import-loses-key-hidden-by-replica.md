# An import from a lagging replica lost a key

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

Found by reading the fix for [late writes](import-drops-late-writes.md). The source is a replica. On its primary a key gets a deadline, a write, and `PERSIST`. The write reaches the
cluster after the deadline, and the `PERSIST` reaches the replica later still. The cluster lacked the key, and the import said that it had every write.

## The cause

The import fetched the key, got nothing, and forgot that it had a deadline. But a replica only hides a key whose deadline has passed. The `PERSIST` then went without a probe, and
met no key.

## The fix

A key that a fetch finds absent counts as having a deadline, so the next write to it is probed, and fetches it again. The source's `DEL` or a plain `SET` ends that.

Test: `test_a_key_that_a_lagging_replica_hides_as_expired_is_not_lost` in `tests/test_following.py`. Cost: 10 to 20 bytes for each such key, and at most one more fetch for each write to it.

## The test raced with Redis

It cuts the replica off by giving the primary a password, and at first it ended the cut by only taking the password away. But Redis 7.0's replica tries again without a pause, and
follows a refused `PSYNC` with `SYNC`. If the password went between the two, the replica started afresh and dropped the import, which rightly exited with 1: 5 of 40 runs. The
test now takes the password away and ends the tries in one transaction: 0 of 80. What it asserts is the same.

Taking the fix out again showed that the test also passed without it, in 6 of 6 runs. A primary sends its replica nothing before that one's first report, so the cut mostly came
first, and no write arrived late. The test now waits until a write has come all the way. Without the fix it fails 8 of 8.
