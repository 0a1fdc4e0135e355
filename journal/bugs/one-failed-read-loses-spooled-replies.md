# One failed read of the spool lost the replies in it

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** No test made a read of the spool fail. With a simulated disk that failed its reads for one second, a worker that had popped two jobs was closed, and never got them.

**Cause.** The first error or wrong checksum was final. The store can afford that, since peers have its data. The spool has the only copy.

**Fix.** A failed read is tried again 50 times, at least 100 ms apart, before the connection is closed. The sweep that visits every connection with unsent replies starts each try, so there is no new timer.

**Test.** `Memory.SpooledRepliesOutlastAPassingFaultOfTheDiskAndALastingOneClosesTheirConnection`.

**Cost.** On a disk that stays bad, the client waits 5 to 8 s longer for the close. What the disk never gives back is still lost.
