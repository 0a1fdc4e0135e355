# `restore --skip` dropped a write that now passed the work limit

Nodes now [skip only what crashes them all](../skip-only-what-crashes.md), and log no notices.

Found by: a tester of the fixes to `--skip` (a model), on the real system.

**How it showed.** A transaction read a deleted collection and raised a counter. With the deletion skipped, the read passed the work limit, and the acknowledged write was undone. The status was 0.

**Fix.** Only the silence is mended: a restore counts the requests that had run and are now undone, names the first, and exits with 1.

**What stays.** The write is lost. Leaving out a transaction's reads was tried, and a tester showed it worse: a read that draws shifts what a later `SPOP` takes, under any skip. A script's reads must run in any case. Lifting the limit was rejected: on the other data a script may never end, or need more memory than there is. Nodes say nothing (`KnownFault` in `precedent_test.cc`).

**Test.** `test_no_write_is_dropped_in_silence_for_work_that_the_skip_has_added`. It costs nothing.
