# A node on a slow disk was slower the further it was behind

Found by: the promise check, on the real system.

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

## Wide writes in a backlog

**How it showed.** On overloaded cores, nodes of 64 MB with a small cache lost their leases under `COPY`s of cold hashes beside whole-collection reads. One that was once behind stayed so: it applied 10 operations
a second with 10,000 disk reads, while a current node applied 25 with 5,000, and its lag passed 20 s.

**Cause.** Only an operation's first scouting waited for room to hold what it read. It was scouted again whenever its reads landed, and after each stall, and read its hundreds of pages anew each time. That pushed
out what the first operation needed. And each of those waits counted against it, so by its turn it passed for a chain of reads, and was suspended at each miss.

**Fix.** An operation of over 64 records is not scouted while much is held. Sparing all operations so, or scouting again only those without a hold, brought back the fault above. Starting the count of waits anew at an
operation's turn did nearly as well, with more reads, and added nothing to the fix.

**Test.** `Machine.TheDiskReadsOfEachWideWriteInABacklogOverlap`: 115 copies took 12 simulated seconds, also with the fix above, and take 0.7. Of six shapes, five went from 6 to 99 s down to under 4; one went from 2.4 to 3.6.

**Still open.** Where the load takes all that the fastest node can apply, and that is bound by its disk, slower ones still lose their leases for moments: strains are heeded only by nodes whose processor is busy. Heeding them also while
a node's own lag is over 150 ms made no clear difference in one run.
