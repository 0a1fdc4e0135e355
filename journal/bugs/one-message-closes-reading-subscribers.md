# One message closed subscribers that were reading

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** One `PUBLISH` of 10 KB to 4,000 idle subscribers closed 1,492 of them, in 0.3.0 too. It came up by chance, in a trial of 15,500 connections that was about something else.

**Cause.** A message over 16 KB is kept once for all. A smaller one is copied to each subscriber, and from 2 KB on each copy counts against the client buffers until it is sent, at the end of the turn. After 24 MB
of copies the buffers were full, and every further subscriber was taken to be behind. The tests had large messages and tiny ones, and none in between for a crowd.

**Fix.** Once a quarter of the buffers is in use, a counted copy is sent at once. So only what a socket does not take stays counted. That holds for invalidations and `MONITOR` too.

**Test.** `Memory.MessagesOfAnySizeReachACrowdThatReads`. On a real node none of the 4,000 was closed, nor any of 15,000 with messages of 100, 1,500 or 5,000 bytes.

**Cost.** The loop makes those sends itself, as it does for large messages.
