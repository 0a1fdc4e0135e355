# A crowd of large replies crawled through the spool

Found by: a tester of overload (a model). 200 clients repeated an `MGET` of 1.2 MB, and replies took 10 to 53 s.

**Cause.** The spool was read in pieces of a connection's allowance, which is one block while memory is short. And it stayed short, since the end of each reply waited in memory for its spooled front.

**Fix.** That end is spooled too. The spool reads ahead by up to 256 KB, with a quarter of the buffers, and drops what the socket does not take at once.
To give the socket larger pieces would let each client that never reads hold one for good.

**Test.** `Buffers.ASpooledDraftHoldsNoMemoryAndComesBackInLargeReadsThoughMemoryIsShort`.

**Two more causes.** The tester's case still failed, with replies of up to 8.8 s. We guessed that a read ended just before its deadline and then came back slowly. Timing the first byte apart from the rest showed otherwise:
the first took up to 21.6 s, and the rest 1.0.

- Such an `MGET` counted as a *huge* read, which has no deadline, since copying 1.2 MB is over 1,024 units and its reply comes in parts. So did one of 128 small keys. Now a command is huge only for records and work
  that its arguments and its bytes do not explain, or at a script's bounds. The first byte then came within 4.9 s, and the rest within 2.9.
- One thread both wrote the spool and read it back, so a finished reply waited behind all drafts. With a reader of its own the rest took 0.6 and 0.9 s, and the slowest reply 4.8 s in all.

Each figure is from 25 s of the case's load, on busy cores and a shared disk. Giving a begun read its turn first, and keeping turns in order, changed nothing and were taken out.

**Their tests.** `LongRead.OfWhatItNamesIsNotHugeBelowAScriptsBounds` and `Buffers.ASpooledReplyDoesNotWaitBehindOthersThatAreBeingWritten`, and on real processes `test_a_crowd_of_large_reads_is_answered_in_time`.

**Cost.** While memory is short, a slow reader's bytes may be read from the disk several times. In that crowd, 23% of the reads now get `TRYAGAIN` after 4.5 s, where 6% did and others waited.
A read that is refused loses what it has read. A tester (a model) had 30 clients get 3 MB each from a node of 64 MB with a 50 ms disk: all were served after 35 s, in place of 12, though each reply now kept its 5 s.
