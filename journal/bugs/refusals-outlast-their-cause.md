# A busy connection was refused for good after a short outage

Found by: a tester of the clients (a model). Twelve tasks filled a link of 100 Mbit/s through one connection. After a pause of the log, none was served again.

**Cause.** A refusal covered all bytes received, with the head of the next request. That was refused in turn, and covered the next.

**Fix.** After 250 ms, a request that had come only in part is no longer covered. A close would have ended it too, but redis-py resends a pipeline on that.

**Test.** `LostLog.EndsForAConnectionWhosePacketsNeverEndWithACommand`.
