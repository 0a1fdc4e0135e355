# Large jobs from several clients took a small node past its memory

**Found by** a tester of large jobs (a model). Four clients ran scripts that each edit 1,400 values of 16 KB, and nodes of 64 MB peaked at 66 to 73.

**Cause,** by reading. What a job's cold runs have read stays pinned through its next run until that misses a record, and nothing charges for it. That is up to 13 MB here, both for the job in the log and for a preflight beside it.

**Fix.** A run that holds half of its limit, and can wait for the disk, lets those pins go. It may have to read some records again. The node peaked at 68 MB with [the other fixes](results-held-several-times.md), and at 62 with this one and [the halt](writes-behind-a-long-one.md). We did not try the two apart.

**A wrong guess.** We first made this change for 20 MB that `HeldMemory` could not explain in a `ZRANGESTORE`. Those stayed, until the test's cache was made to evict during a job, as a node's does.

**What is left.** The margin is thin, and the worst cases of all of a node's shares still add up to more than its memory. No test of ours runs such jobs side by side.
