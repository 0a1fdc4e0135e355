# A digest of a few megabytes took a minute on a slow disk

Found by: the promise check (run by a model), in which one node gave no final digest within 20 s though its values were equal; traced by a model on the real system, with 5 ms added to each read.

**How it showed.** `LOCKSTEP DIGEST` of 48 MB of strings took 0.3 s, but of one hash of 8 MB, 60 s. Its client gave up first. All that time it held a checkpoint, so beside writes on a small disk it would give way and never finish.

**Cause.** Keys are scanned in order, with reads ahead. But the pages of a large collection, and the pieces of a long string, were fetched one by one, each with a wait for the disk. The check's 24 tables have some thousands of pages.
That run's output was not kept, so this is the likely cause of it, not a proven one. An RDB file walks values in the same way.

**Wrong guess.** That the digest's thread starved, since it has a low priority and rests while the loop is busy. The minute above was on idle cores.

**Fix.** A snapshot reads up to 24 records side by side, and 512 KB at most. It keeps their blocks as they are on the disk and unpacks one at a time, so values that compress well take no more memory than before.
The hash now takes 3.6 s, and 40 strings of 900 KB take 0.8 s in place of 6.3. The digests are the same.

**Test.** `ColdWork.ADigestReadsThePagesOfLargeValuesSideBySide`: 11 simulated seconds, and 130 with one read at a time.

**Cost.** Up to 512 KB for each level of a tree while it is walked.
