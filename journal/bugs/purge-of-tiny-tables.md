# A simulated purge removed one file at a time

**Found by** the simulator's seed 7310908 (on e9df0342), which ran out of real time with 5,000 files to go.

**Cause.** No table was made without bound: the count fell steadily in each purge, from 6,923 and from 10,924, by 40 in a simulated second. The store removes a 32nd of its memory at a time, with a sync and a pause of 25 ms. That node had 64 KB of memory, so each time was one file.
A real node has at least 64 MB, and removes 2 MB or more at a time.

**Fix.** At least 256 KB go at a time. Nothing changes for a real node. The seed itself takes another course after any change, so it was not run again.

**Test.** `StorePurge.RemovesManyTinyTablesAtOnceHoweverLittleTheMemory`.
