# Many scripts that scan cold keys stopped all writes

Found by: the review of release 0.3.0 (by models), on the real system.

1,000 clients each ran a script with two `SCAN`s of 2,000 cold keys. Bystanders waited 7.8 s and the nodes lost their leases (the case `admitted/queued-scripts-scan-cold-keys`). There were five causes, found in turn.

| cause | fix | bystanders then waited |
| --- | --- | --- |
| A scan learned that it was past its allowance only after the disk had been read. And a plan's ranges were not read ahead | From behaviour 3 it bounces first, by the number of keys that lie beyond its cursor. Ranges are read with the plan's records | 7.8 s |
| The store lists one range at a time, in order of asking, so apply stood behind hundreds of surveys | The operation being applied goes first, then those behind it in the log | 2.5 s |
| Listing 2,000 records of 1 KB took about 12 ms, and counted as 1 ms in the window of work that may be in the log | From behaviour 3 the window also counts a unit for each key and each 128 bytes of the mean record | |
| An urgent listing still waited for four that had been handed to the store | Others may have two there | 0.4 s, but still 7.9 s in some runs |
| Once anything stalled, the scripts behind it were scouted without their allowance, and apply waited for each one's listing before it bounced | A scout is held to the allowance | 0.4 to 0.7 s in three runs |

We first took the first row for the whole of it, and then one good run for proof. The listing's units count toward no limit, or a script could scan only a ninth as many keys of 1 KB as before.

The case still failed 2 runs of 15. A scout is held to the allowance as it stands when it is scouted, but a request may have come too late by its turn. Apply then waited for the listing that its scout or its plan
had asked for, and only afterwards bounced it; hundreds of those added up. Now a request that has come too late is run at once. Its scans count against its small allowance before they are read, so it bounces without the disk.

`AdmittedScans.OfColdKeysByManyScriptsHoldUpNobody` shows it on simulated time: 860 ms before, under 100 ms now. The cost: fewer scanning writes are in the log at once, also when their keys are hot.
