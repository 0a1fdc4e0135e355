# A job that held much from its start never runs if each try has a new argument

Found by: a review, while tracing an `XAUTOCLAIM` on cold data for which a tester of memory (a model) got `TRYAGAIN` without end. It was seen only in simulated time.

**How it showed.** A script that makes a string of 10 MB and then follows 1,600 cold links was refused in 16 tries of 16, if each had a new timestamp.

**Cause.** A node has room for one large operation, and the log's comes first. Each try went to the log, took that room from the preflight that the last try had left running, and bounced.
The preflight began again each time. Keeping an equal write out of the log mends `XAUTOCLAIM`, but does not recognise these tries.

**Tried, and undone.** While a preflight that nobody waits for had the room, writes of its kind were preflighted first, and one that proved long and resembled it stayed out of the log. The job then ran.
But a tester of the late fixes (a model) showed on real processes that one abandoned call got other clients' warm calls of that script refused, for up to 45 s: two calls resemble each other too easily before they have met many records, and each kept the abandoned preflight alive.
That is worse than the fault. Another attempt might hold back only a try whose short run ended cold, and ask for a least number of shared marks.

**Test.** `ResentJob.KnownFaultItTakesThatOfAnEarlierTryWithAnotherArgument` is expected to fail.
