# A crowd of middling uploads took a node past its memory

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** 15,000 clients each sent a `SET` of 15 KB while their node stood still for a moment. It had 260 to 265 MB resident with `--memory 256mb`, and in a cgroup it was killed. By its own count the clients held 14 MB,
and the cache had shrunk to 16. With 3, 60 or 200 KB nothing happened.

**Cause.** A connection set aside room for a whole request once a 16th of it had come, and counted only what had come, since untouched room is not resident. That holds for megabytes that come fresh from the kernel. Pieces of 16 KB
come from the pages that the cache has just given up. And each connection may always read 1 KB, which is a 16th of just this size. Our first guess, the sockets' buffers in the kernel, was wrong: the process itself had the memory.

**Fix.** Room is set aside once half of a request has come, or 128 KB as before. The peak then stayed at the 231 MB that the node had before the crowd came.

**Test.** `Inbox.AShortStartOfARequestTakesLittleMoreThanIsCounted`.

**Cost.** The start of a request that comes in small pieces is copied a few more times.
