# A wrapper's watch guarded nothing after a restore or a rebuild

Found by: a tester of the tools (a model), on real processes.

**How it showed.** The Node.js wrapper watched `gold` and read 100. The log was rebuilt without its last 2,000 writes, or an earlier backup was restored. Another client added 500, and the wrapper's transaction still ran and set 97.

**Cause.** The token of `LOCKSTEP WATCH` was a version and a time, and both repairs use versions again. Until the new history had passed the old one, no change was later than the token.

**Fix.** From behaviour 5 a token also has a hash of the cluster's id and the log's epoch. If that is not the node's at `EXEC`, its watches carry a version that no key can have, and count as changed. An error would have been simpler, but a resend under `ONCE` must still get its first reply.

| option | why not |
| --- | --- |
| Refuse a version past the node's own | The new history may have passed it by then, with the change before it |
| Watch the keys from the beginning of time | Our first fix. A tester of the server (a model) showed that a key which the new history never had counted as unchanged, so an item was in two bags after a restore |
| Keep the time of the last repair in the state | It would spare recoveries, but needs a new field in every checkpoint |

**Test.** `Pipelines.APointFromBeforeARestoreOrARebuildCountsAsChanged`, which fails without the fix.

**Cost.** A recovery raises the epoch too, as after a restart of all replicas. A wrapper's transaction that spans one gets nil, and begins again.

**What is left.** A token from before an upgrade from 0.5.0 has ended names no history. While a restored cluster is still at behaviour 4, a key that it never had counts as unchanged.
