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

## A bug that the fix made

**How it showed.** One client sent scripts of up to 1,000 `SET`s or `DEL`s, one at a time, to one of two nodes of 64 MB with 600,000 keys. The other node was paused for a second and then fell ever further behind: 1,945 entries after 12 s, with
16,811 dry runs. 0.3.0 made 1,653 and kept up.

**Cause.** The cost above was counted for small writes. These took milliseconds each to run dry, and up to 256 were at each stall: dry runs were 10 s of the node's 16.

**Fix.** Those that are scouted again may come to 4,096 lookups in all. The dry runs fell to about 4,000, and in two runs the node kept its lease. The machine was busy and that client saturates a node, so 0.3.0 too fell behind in a later run,
and with `--cache 1mb` both always do.

**Test.** `Machine.ALongBacklogOfLargeScriptsIsNotRunDryAgainAtEachStall`.
