# An import from a lagging replica lost a key

## How it showed

Found by reading the fix for [late writes](import-drops-late-writes.md). The source is a replica. On its primary a key gets a deadline, a write, and `PERSIST`. The write reaches the
cluster after the deadline, and the `PERSIST` reaches the replica later still. The cluster lacked the key, and the import said that it had every write.

## The cause

The import fetched the key, got nothing, and forgot that it had a deadline. But a replica only hides a key whose deadline has passed. The `PERSIST` then went without a probe, and
met no key.

## The fix

A key that a fetch finds absent counts as having a deadline, so the next write to it is probed, and fetches it again. The source's `DEL` or a plain `SET` ends that.

Test: `test_a_key_that_a_lagging_replica_hides_as_expired_is_not_lost` in `tests/test_following.py`. Cost: 10 to 20 bytes for each such key, and at most one more fetch for each write to it.
