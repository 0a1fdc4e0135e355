# A write behind reads was answered after 3 to 12 s

Ended by a new rule: deadlines [start afresh with each reply](../headway.md).

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** Behind 5,000 hot reads of 1 ms, or one script over 600 cold keys, a write missed its 2 s (the cases `ordering/write-behind-short-reads` and `write-behind-slow-read`).

**Causes.** A read was held to its deadline only while it waited for something, and a hot one never waits. And any long read counted as one of a huge collection, which has no deadline, once it had run for 250 ms.

**Fix.** Each read is checked before it starts. A read is huge by what it reads: it is one command that has proved long, or a script or transaction that has met 4,096 records or 4 MB.

**Tests.** `Pipeline.SoIsOneBehindManyQuickReads`, and `test_a_slow_read_of_little_data_gives_the_write_behind_it_no_more_time`.

**Cost.** Such reads are now refused where they were answered late: after 1.5 s with a write behind them, and after 4.5 s without.
