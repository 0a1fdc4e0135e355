# A following import showed half of a transaction that flushes or swaps

Found by: a tester of the operator's tools (a model), on the real system.

**How it showed.** With `--replace`, or from a shard, readers saw the first half of each of the source's transactions that held `FLUSHDB` or `SWAPDB`, with no warning. The end state was right.

**Cause.** Both scan the cluster there, and a scan first sent all that had been gathered, the open transaction too.

**Fix.** The open transaction stays gathered. The scan so sees the data before it, and makes up for that: it takes the keys that the transaction writes from its commands, and follows its swaps back to the database that has the others.
A flush too large for one transaction still goes in parts, now with the warning.

**Test.** `test_with_replace_a_transaction_that_flushes_or_swaps_is_seen_whole` in `tests/test_following.py`. **Cost.** A flush behind a swap in the same transaction keeps that database's names in memory.
