# `KEYS`, `SCAN`, `RANDOMKEY` and `DBSIZE` brought an expired key back

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** In a review of the rule that keeps those commands from showing a key over 2 s late. The promise has a second half: a key never comes back. On real processes, one node was paused for a few
milliseconds, the other was asked `GET` until the key had gone, and then the first was asked and resumed. It listed or counted the key in three tries of four, and `EXISTS` in none. 0.3.0 does the same.
0.3.0's `DBSIZE` also counted 758,336 keys 2.05 s after their deadline, on a node that had lost the log 0.6 s into their sweep.

**Cause.** A read of one key goes to the log for the time if the deadline lies between the node's last entry and the latest that the time may be. Listing and counting went by the last entry alone, with an allowance of 1.5 s.
And with over 2,048 keys due, `DBSIZE` counted them all for a second, so it could rise with no write.

**Fix.** Each key that is listed or counted is judged as `GET` judges it. The rule of 1.5 s is deleted. A read's `DBSIZE` with a crowd due waits for the sweeps at once, and from behaviour 3 a write's looks at them all.
A long `KEYS` stops at the first such key, so it wastes less than its first pass. The same run then showed none in 720 tries.

**Tests.** `NearADeadline.*` and `Keyspace.DbsizeInAWriteLeavesOutACrowdThatHasJustExpired`. The `HeldUp` tests of the old rule hold unchanged.

**Cost.** Where keys expire all the time, `DBSIZE` takes a round of the log, and so does a step of `SCAN` that meets such a key. On a busy machine:

| keys expiring each second | `DBSIZE` before: median, slowest | after |
| --- | --- | --- |
| 57,000 | 1 ms, 8 ms | 3 ms, 13 ms |
| 133,000 | 3 ms, 14 ms | 10 ms, 296 ms |

A flood of 2,000 such writes at once outran the sweeps, and `DBSIZE` then got `TRYAGAIN`, as it did before once they were a second behind. [They now widen](floods-outrun-the-sweeps.md).
In return, a script that reads no such key no longer waits for the log during a long write.

**Not taken.** Asking the time whenever any key of the database is due is simpler, but every step of every `SCAN` would then wait for the log.
