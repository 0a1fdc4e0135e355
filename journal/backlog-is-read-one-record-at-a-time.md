# A node on a slow disk was slower the further it was behind

**How it showed.** In the promise check's `slow-disk`, with a cache of 2 MB and reads of 5 ms, a node that had been cut off for 3 s took 12 to 24 s to
serve again. It applied 3,500 writes a second while serving, and 2,000 while catching up, stalling 160 times a second.

**Cause.** Writes are scouted up to 4,096 ahead, once each. One whose keys are hot then gets no hold. With a long backlog and a small cache, the reads for
the writes between evict those keys before its turn, and each such write waited for its own read, alone.

**Fix.** When a write stalls, the next 64 to 256 are scouted again, by how long stalls have been. Outcomes are untouched.

**Test.** `Machine.TheDiskReadsOfALongBacklogOverlapThoughTheCacheLosesWhatWasHot`: 20,000 writes took 15.3 simulated seconds with 3,064 stalls, and
take 0.7 with 135, for the same number of reads.

**Cost.** Up to 256 lookups for each stall, while apply waits anyway.

**Wrong guess.** That the holds far ahead used up the room for holding, and so stopped the scouting.
