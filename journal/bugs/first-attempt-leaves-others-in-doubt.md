# Still open: a heavy write's first attempt leaves others in doubt

Found by: the check of the promises (P73 in `large-jobs`, seed 838629), on four cores that were 99% busy. Seed 47113 had held at 74%.

**How it showed.** A script that sets 300,000 new keys was sent. All nodes then stood at one position for 1.8 to 2.4 s, and the check found 78 answers of `INDOUBT`. The job itself later held all writes for 18 s.

**Cause,** from the record and by reading. Nobody knows that a script is heavy until it has used up an ordinary allowance, and [other nodes halt](writes-behind-a-long-one.md) only for a heavy write. A tenth of that job fits the stall. We did not trace why each key took 60 µs.

**Not built.** A first allowance that follows the node's pace would need that pace, which is unknown before the first costly write. A smaller one for all scripts would cost every script of middling size a bounce. Preflighting every unknown script would run it twice.

**Test.** `SlowCores.KnownFaultAWriteIsInDoubtBehindTheFirstAttemptOfAHeavyOne`.
