# A cold job with some other keys in each try never ran

Found by: the author of [the fix for resent jobs](resent-job-begins-anew.md) (a model).

**How it showed.** On a simulated disk of 5 ms, a script that follows 1,000 links, and then 160 that differ in each try, was refused every time.

**Cause.** A borrowed plan does not hold for it, and its own preflight read all 1,160 records one by one, since the cache could not keep them from try to try.

**Fix.** A preflight reads ahead by the footprint of the last finished one that it resembles. So it waits only for the records that differ. Nothing in the log changes.

**A wrong first form** chose the footprint when the try arrived. One that was waiting for its forerunner to end then had none, and kept all later ones out for 6 s.

**What stays.** With 200 links the preflight ended after 1.04 s, which was too late. If those alone take longer than a write may wait, no try can know in time what it needs. Letting it read them in the log would stop all writes for as long.

**Cost.** A job that only begins like an abandoned one reads that one's records too.

**Tests.** `ResentJob.RunsThoughManyOfItsKeysDifferInEachTry`, seen to fail, and `KnownFaultNeverRunsIfThoseThatDifferTakeLongerThanItMayWait` for the rest.
