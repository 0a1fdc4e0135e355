# Keys that expired together took a restarted node out of service

Found by: a tester of the fixes (a model), on the real system. 0.3.0 does the same.

**How it showed.** 400,000 keys had one deadline, and one of three nodes had been restarted. On an otherwise idle cluster that node gave `INDOUBT` and then `LOADING`, for 4 s on a disk of 1 ms and 12 s on one of 5 ms. With all nodes cold there was no error.

**Cause.** A node that had the keys in memory proposed a sweep in each round of the log. The cold one needed 30 ms for each, and cannot read for a sweep before the one ahead of it has run.

**Fix,** from behaviour 3. A node that waits for the disk in another's sweep says so at once, and again while it waits. For a second the last to say it proposes the sweeps, after reading for each, and the others propose none. That goes on for a minute at most, so that a node which cannot keep up with steady expiry does not fill the cluster.
The same run then had no error, and its slowest write took 0.05 s.

**Not taken.** Heeding the ordinary word that a node is falling behind: it comes after 280 ms, when half of those sweeps are in the log. Starting slowly: every mass expiry would take a second longer.

**Test.** `ColdWork.NorDoThoseThatAreColdOnOnlyOneNode`.

**Cost.** Such keys are removed, and their events sent, at the slowest node's pace, and `DBSIZE` waits for that on every node. They are hidden from their deadline on, as before.

**What is left.** A few sweeps are logged before the word is heard. On a simulated disk of 50 ms each takes 0.4 s, and beside other cold nodes with fast disks the slow one's client still got an error on 9 seeds of 21. At 20 ms it got none.

`MassExpiry.KnownFault...` show that, and the refused `DBSIZE`. Letting `DBSIZE` wait for as long as the sweeps get on would break its 5 s. Counting the due keys itself would help only the nodes that have them in memory.

Both are ended by [slowest-node-keeps-the-sweeps.md](../slowest-node-keeps-the-sweeps.md).
