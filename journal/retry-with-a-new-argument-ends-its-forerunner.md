# A job that held much from its start never ran if each try had a new argument

Found by: a review, while tracing an `XAUTOCLAIM` on cold data for which a tester of memory (a model) got `TRYAGAIN` without end. It was seen only in simulated time.

**How it showed.** A script that makes a string of 10 MB and then follows 1,600 cold links was refused in 16 tries of 16, if each had a new timestamp.

**Cause.** A node has room for one large operation, and the log's comes first. Each try went to the log, took that room from the preflight that the last try had left running, and bounced.
The preflight began again each time. Keeping an equal write out of the log mends `XAUTOCLAIM`, but does not recognise these tries.

**Fix.** While a preflight that nobody waits for has the room, writes of its kind are preflighted first. One that proves long and resembles it stays out of the log, and keeps it going as its forerunner.

**Cost.** Meanwhile short writes of that kind run twice on their node. A long one that resembles it waits for it, and may get `TRYAGAIN`.

**Test.** `ResentJob.NorThatOfAnEarlierTryWithAnotherArgument`.
