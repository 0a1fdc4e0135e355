# After a purge, an import took an undone transaction for done

**Found by** a tester. The cluster undid a batch of a following import, as it does when the import must fetch a key instead. The link broke before the reply, and a purge began before the resend. The import exited with 0, and the batch was missing.

**Cause.** The resend got `STALESEQ`, which the import read as "it ran, and its replies were too large to keep". That was sound while refusals, being short, were always kept. A purge erases those too, and we had changed the interface without looking at every reader of that error.

**Fix.** `INFO` counts the purges. After `STALESEQ` the import logs an empty write, and reads the count on the same connection. If a purge has begun since the import did, it exits with 1. That is needless if the purge was long before the lost reply, but it takes a purge, a broken link and a large reply in one import.

**Rejected.** To resend the last confirmed number as a witness: its reply is often too large as well. To fetch every key of the batch: commands such as `FLUSHDB` name none.

## Two small ones from the same tester

- A flush of imported keys left its mark only while import mode was on. If an operator had turned it off, and another shard's import on again, a quiet import exited with 0 without its keys. The mark is now always left.
- If the wrong-clocked one of two replicas was removed, writes were refused until the other restarted. Only a follower's answer ended a dispute of clocks, and none was left. A sole replica now has no dispute.

## One that is open

A replica keeps in memory how far a silent follower has read. If it restarts while `changes` stands still for its reader, a purge trims the log, and `changes` ends with an error.
A hold in the purge itself would miss a quick restart, and one from before the purge. The cause is that `changes` cannot call a replica while it waits to print.
