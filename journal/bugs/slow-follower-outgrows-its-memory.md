# A slow follower's memory grew with every broken connection

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** Found by reading, in a search for what could take a replica past 256 MB, and then staged. A follower's disk takes 2 s for each fsync, and its
connection to the leader breaks a few times a second. After 20 breaks it held 66 MB of entries, which was all that had been written.

**Cause.** A follower keeps what it has not synced in memory, and relies on the leader's window of 8 MB to bound that. After a break the leader went on from the end of the follower's
log, with an empty window, whatever was still waiting for the disk.

**Fix.** After a probe, the window counts as full until the follower has stored all before that point.

**Cost.** A follower that reconnects gets its next entries a round trip later, or an fsync if one is owed.

**Test.** `Disks.ASlowOneQueuesNoMoreForConnectionsThatKeepBreaking`.

## What else was tried against the bound

Three real replicas under `log_bench`, for 10 s each, on a busy machine that passed only 2 to 6 of these writes a second. The figure is the largest peak of resident memory.

| load | fault | peak |
| --- | --- | --- |
| 30 clients, 16 MB each | none | 95 MB |
| 16 clients, 16 MB each | a replica starts again on an empty disk | 136 MB |
| the same | each replica is paused in turn | 132 MB |
| 60 clients, 1.9 MB each | the same | 99 MB |

Each slow child also keeps one entry alive, which [a tester staged later](slow-zones-pass-a-replicas-memory.md).
