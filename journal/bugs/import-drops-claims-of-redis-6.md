# Following Redis 6.2 dropped pending entries whose items were deleted

Found by: a tester of the tools (a model); shown again by random commands on Redis 6.2.6 beside a real replica.

## How it showed

After `XCLAIM` or `XAUTOCLAIM` of a deleted item, the source still had it pending, and the cluster did not.

## The cause

Redis 7 drops such an entry when it is claimed, and so does Lockstep. Both releases pass on the same `XCLAIM`.

## The fix

If the source is older than Redis 7 and a claim gives nothing here, the stream is fetched again. That costs a copy of the stream for each round that has such a claim.

## Other differences that were looked for

Random commands, 9,000 to a seed, were followed from Redis 6.2, 7.2 and 8.8 and Valkey 9.1, and compared with the source and with a real replica of it after every 150. Wherever else the cluster differed from the source, the replica did too.
Redis 7.2 does not pass on consumers that have read nothing, for one. The string that had once gone missing behind Redis 8.8 showed again, and the replica lacked it too:
`BITFIELD` with `OVERFLOW FAIL` creates or pads a string, and Redis does not pass that on if the change fails.

## Test

`test_a_claim_keeps_a_deleted_entry_pending_if_the_source_does`, which shows it only if `REDIS_SERVER` names a Redis 6.2.
