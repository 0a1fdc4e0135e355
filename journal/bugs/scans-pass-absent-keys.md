# Scans passed absent keys for nothing

**Found by** a tester of large jobs (a model). After a million `DEL`s of absent keys, a script with 300 `KEYS` over three keys held all writes for 6 s.

**Cause.** The cache keeps an item for each key that it knows to be absent. A scan touched them all, and cannot be charged for them, since they differ between nodes.

**Fix.** The first scan marks each 65,536th of the table that holds only such items as vacant, and later ones skip it, until a record there is opened or added. So a lookup costs later scans one stretch, once.
What an operation has erased itself stays open, and cannot be skipped. But that is the same on all nodes, so from behaviour 5 its scans pay for it.

That was not enough. A second tester (a model) had 1,000 live keys in place of three, and writes stopped for 5 to 17 s: one live key made a scan read every cell of its 1,024th of the table.
Cells lie in order of their tags, so a scan now reads only those of occupied stretches. In our test, 300 scans fell from 2.3 s of processor time to 0.78 s, and to 0.33 s once the items were prefetched. Without absent keys they take 0.04 s.

| also weighed | why not |
| --- | --- |
| Evicting absent items past some share | Those of a mass deletion have to stay until the next checkpoint |
| A bit in each cell | A scan still reads all cells, and a write in place does not touch its cell |
| Remembering empty ranges in the transaction | A pipeline of scripts with one scan each gains nothing |
| Charging for all open records | A short run keeps absent ones open and a long one does not, so nodes would differ |

**Cost.** 8 KB for each large table that has been scanned. A record still shares its stretch with absent ones: 15 for each million. So the second tester's 2,000 scans take 2.5 s, against 0.4 s without absent keys, and a bystander was still refused once.

**Finer marks did not help.** With 64 marks within each stretch, a scan of 1,000 live keys among 400,000 absent items looked at under 250 of those. But on a real, busy node the 2,000 scans still took 3.6 s against 0.7 s, and a bystander was refused twice. So the time probably goes to reading the cells, and the marks were taken out again.

**Tests.** `UnchargedWork.KnownFaultScansStillTakeSeveralTimesAsLongAmongThem` shows what is left: 236 ms of processor time against 37. It does not show the refusals. The fixes have `UnchargedWork.OfScansAmongAMillionAbsentKeysHoldsUpNobody`, `Cost.OfAScanDoesNotGrowWithTheAbsentKeysInTheCache`, `Cost.OfAScanCountsTheKeysThatItsScriptHasErased` and `Vacancies.*`. In the first tester's case bystanders now wait 0.2 s.
