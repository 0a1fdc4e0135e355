# A transaction in parts got its node killed

**How it showed.** In a run of all tests, the node that took a transaction of 22 MB was killed by its cgroup of 256 MB. Alone the test had passed, since the cache was then seldom full.
With a full cache, nine runs had peaks of 234 to 268 MB, counting 12 MB of the program's file.

**Cause.** The request is encoded, and then copied into parts, in one turn. The node measures its memory only between turns, and its headroom allows for a request of 12 MB.

**Fix.** Before that, the node treats it as it does a large message from the log: it keeps room for three copies, for a while. Eight runs then had peaks of 238 to 249 MB. We did not trace what is left above the usual 230.
The test now also runs beside a full cache. It depends on timing, so it would catch the fault only now and then.

**A wrong test beside it.** With five runs on one disk, one node finished a job over 2 s after the other, and so rightly answered `LOADING`. The tests took that for a failure. They now send again, under the same `ONCE` number.
A node that repairs its copy says `LOADING` too, so they also check that none did.
