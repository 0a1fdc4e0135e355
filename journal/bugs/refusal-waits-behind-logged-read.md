# A write's refusal waited behind a logged read

Found by: the promise check, on the real system.

**How it showed.** In the promise check's `slow-disk`, with the log paused, 27 writes got `NOTRUN` after up to 2.34 s. It could have been 3.5.

**Cause.** The last request in the log was a read. The writes behind it were refused, and those replies had to follow its own. Then a fresh write was logged. A read cannot be refused
once a write behind it may land, so it now waited for that write's deadline, and the refusals with it.

**Fix.** Nothing is logged behind a read that holds back an error. The read then ends at its own deadline.

**Test.** `Pipeline.ARefusalBehindALoggedReadDoesNotWaitForALaterWrite`.

**Cost.** One round of the log, after a command that is rejected in mid-pipeline.
