# A hung disk held back replies that were still in memory

Found by: a tester of the disks (a model). Of 150 writes with large replies, two got no answer while the node's disk hung.

**Cause.** A reply that had been given to the spool could not leave until it was written.

**Fix.** It is sent from memory meanwhile. The write only looks at those bytes.

**Test.** `Buffers.RepliesDoNotWaitForTheSpoolToWriteThem`.

**What is left.** A reply that was written before the disk hung has no other copy, and waits for it.
