# A large ZADD beside many cold keys ran again for ever

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** With a small cache, a transaction of a large `ZADD` on a buffered set and an `EXISTS` of 3,000 cold keys was run again and again, reading the disk all the while. The case is `found/zadd-then-cold-keys`.

**Cause.** The two halves wait in different ways. The `ZADD` waits in mid-run for pages that it only glances at, and before each wait the hold let go of everything, so that those pages do not pile up. The `EXISTS` runs on cold
and relies on the hold to keep its keys for the next run. So each run's `ZADD` dropped what the last run's `EXISTS` had read. The rule that makes a stubborn operation wait at every miss did not apply, since each run found thousands of misses cheaply.

**Fix.** A wait in mid-run lets go only of what this run's waits brought. Besides, any operation counts as stubborn after 64 runs, whatever they found: waiting at every miss is slow, but always ends.

Using only such a count, at 16, also ends the loop. It then reads the 3,000 keys one after another, after 16 wasted runs, while all writes wait.

**Test.** `Glance.ThatWaitsKeepsWhatTheRunBeforeFound`. A test with a whole machine passed without the fix, because its board had too few inner pages to lose any between runs.

**Cost.** What an earlier run found stays in memory during the next, within the hold's old bound.
