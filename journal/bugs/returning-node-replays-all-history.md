# A returning node applied all the history that the log still had

Found by: a tester of the data types and a tester of the core (both models), on the real system.

**How it showed.** On 2 MB of data, a node that was emptied after 60 s of `ZUNIONSTORE`s served after 24 to 28 s. One that had missed 6 million small writes took 22 s. Had the log been trimmed, each would have copied a peer in 0.3 s.

**Cause.** A node copied a peer only when the log lacked its next entry.

**Fix.** Neither the number of entries nor their age says what they cost, so the node tries (`SlowReplay`). It replays for as long as a copy would take: 4 s, and one more for each 64 MB. If it has not come a third of the way by then, and is more than
twice that time behind, it copies a peer. Otherwise it measures again.

- A fetch overwrites the node's checkpoint, on which the log may have been trimmed. Were the donor's disk then lost, one failure would have lost data. So the node first asks the leader, and goes ahead only if a majority of the nodes serves and has later checkpoints, which is when the log could trim past it anyway.
  At first half was enough. A tester who tried to break that (a model) lost all data with one disk of two, and so with one of three after a node had been dropped (`LongHistory.NorOnOneDiskOfTwo`).
- If no peer then makes an offer, it opens its own copy again.
- It copies once in a return. A node that cannot keep up with the log would otherwise copy for ever.

Not taken: always copying when the directory is empty. That misses the node that was only down, and a young cluster's log is quicker than a copy.

**Tests.** `LongHistory.*`: 4.4 s of simulated time, against 89 s. The simulator's faults are too short to reach the rule, so it was run once with the waits taken out.

**Cost.** A replay that would have ended within seconds may be given up for a copy. For two nodes, or while half or more are away, see [one-of-two-replays-all-history.md](one-of-two-replays-all-history.md).
