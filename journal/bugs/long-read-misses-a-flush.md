# A long read that a flush had overtaken went on, and gave wrong answers

Found by: a tester of data (a model), on the real system.

**How it showed.** Beside scripts on undeclared keys, `FLUSHDB` made a long `HGETALL` or `MGET` return overwritten values, half a state, or fewer items than it had announced, in up to 13 flushes of 20. Under `ZINTERCARD` the node aborted. No stored data was harmed.

**Cause.** A pinned read learns of a flush by finding its space gone from the cache. A script that was surveyed before the flush, and logged after it, has that space in its plan, and looking up the plan's records made the space again.
The read then went on, with whatever the store still had from its last checkpoint. A comment in the cache knew that this could happen, but only for eviction's sake.

**Fix.** Records of a space that the cache does not have are not looked up. Such a space is empty or dropped, so there is nothing to read, and no outcome depends on those lookups. That covers all that drops a space: `FLUSHDB`, `FLUSHALL`, `SCRIPT FLUSH`, and old `ONCE` replies.
We went through every other place that can make one. They go by the present catalog, or check first, as a heavy write's list and a plan's scans do. `SWAPDB` drops nothing, and dumps read checkpoints.

**Not taken.** Losing every pin at a flush: a long read or survey in another database would begin again each time.

**Test.** `Sliced.AFlushOvertakesAPinnedReadThoughALaterPlanNamesWhatItDropped`. **Cost.** None.
