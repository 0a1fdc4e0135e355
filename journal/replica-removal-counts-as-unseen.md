# A replica's removal that had long finished counts as unseen

Found by: a tester (a model) of [the fix](recover-has-no-way-out.md) that caused it. It is still open, and has no test.

**How it shows.** A zone is dropped, and its replica replaced. The other nodes then die, two replicas restart, and the first zone's nodes return. They are not admitted until `recover`, though every replica runs.

**Cause,** by reading: `a_replica_left_unseen` goes by positions that a new epoch forgets. It needs a durable sign that a node has seen the removal. The fix stays, since the bug before it lost writes.
