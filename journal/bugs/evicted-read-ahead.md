# A crowd of cold `GET`s read one piece at a time

Found by: a tester (a model) of the change that [gave such reads a deadline](crowd-crawls-through-the-spool.md).

**How it showed.** On a node of 64 MB with 50 ms added to each disk read, 30 clients each asked for a cold value of 3 MB, and again after `TRYAGAIN`. The last had it after 25 s, with 79 refusals.
At 100 ms one client alone took 0.4 s, and eight took 14 s.

**Cause.** A long string is read 32 pieces ahead, and each piece was asked for only once. The crowd evicted those pieces before their turn, and each was then read by itself: a read waited up to 72 times, where 3 to 5 do.
That had always been slow. With a deadline, it also threw the work away.

**Fix.** A walk that finds its next piece gone asks for all those ahead again.

| 30 clients at 50 ms, one run each | all served after | `TRYAGAIN` |
| --- | --- | --- |
| before | 25.5 s | 79 |
| only two or three such reads begin at a time, which was our first guess | 28.8 s | 97 |
| both | 9.0 s | 16 |
| **asking again** | 7.2 s | 12 |

Ten clients at 100 ms are all served in 3.3 s, with no refusal.

**Test.** `Sliced.AStringIsReadAheadAgainIfThatWasEvicted` takes the time of 13 disk reads, and 42 without the fix.

**Cost.** One more lookup for each piece of 32 KB. The tester also named `XRANGE`, which does not use this code and was not measured.
