# A crowd of large replies crawled through the spool

Found by: a tester of overload (a model). 200 clients repeated an `MGET` of 1.2 MB, and replies took 10 to 53 s.

**Cause.** The spool was read in pieces of a connection's allowance, which is one block while memory is short. And it stayed short, since the end of each reply waited in memory for its spooled front.

**Fix.** That end is spooled too. The spool reads ahead by up to 256 KB, with a quarter of the buffers, and drops what the socket does not take at once.
To give the socket larger pieces would let each client that never reads hold one for good.

**Test.** `Buffers.ASpooledDraftHoldsNoMemoryAndComesBackInLargeReadsThoughMemoryIsShort`.

**What is left.** The tester's case still failed in two runs of two on an overloaded machine, with 5 and 8 replies over 7 s, and 7.7 s at most. One run without the fix had 101, and 12.6 s. By reading, a read may end just before its deadline, and only then begin to come back from the spool.

**Cost.** While memory is short, a slow reader's bytes may be read from the disk several times.
