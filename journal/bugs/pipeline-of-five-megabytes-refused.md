# The end of a pipeline of 5 MB was refused, though one of 8 MB was not

Ended by a new rule: deadlines [start afresh with each reply](../headway.md).

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** On a busy machine, redis-py's 100,000 pairs of `INCR` and `GET` got `NOTRUN` near their end. With the cluster on a sixth of a core, 0.3.0 refused a part in one run of three, and the build with
[logged reads](../reads-between-writes.md), which is slower, in two. Both ran 160,000 pairs whole.

**Cause.** The manual calls over 4 MB sent without pause a bulk load, which is slowed and not refused. But the node took a stream for one only if its socket was still full after 4 MB had been read ahead, and only until
it had read the end. A little over 4 MB was read whole, and then held to the deadline.

**Fix.** A stream is a bulk load once 4 MB have come without a break, or are waiting, and stays one until its last request has been dealt with. Three runs of three then passed.

**Test.** `Pipeline.SoIsOneThatTheNodeReadsToItsEnd`.

**Cost.** Those writes are now [answered late](bulk-load-is-answered-late.md), as the manual says, where they were refused in time. Under 4 MB the deadline holds, so 70,000 pairs were still refused on that core.
