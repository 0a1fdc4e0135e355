# Using a copy of a cold collection crashed every node

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** `MULTI`, `COPY` of a cold collection, and a read of the copy ended all nodes, and again at each restart, since a restarted node is cold. The cases are
`commands/cold-copy-used-at-once` and `storage/copy-cold-then-read`.

**Cause.** A run that meets a cold record goes on, to find its other misses. All code copes with a page that is *missing*. But `COPY` wrote the missing page out as one that
exists and is empty, under a parent that counts items in it, and the next command trusted that. Any write can leave such a half-truth, and any later
command can be the one to read it, so there are some 10,000 pairs to get right.

| option | |
| --- | --- |
| Do not copy empty pages | mends one pair |
| End a cold run at its first write | an `HSET` of 1,000 cold fields would take 1,000 rounds of reads, and not 3 |
| Ignore writes in a cold run | a command would not see the key that it has just created: new crashes |
| Undo every command that met anything cold | a script that writes a cold key and reads it back would fail early, and find one miss a run |
| **Undo a command that met a *hole*** | chosen |

**Fix.** A hole is a cold record that others depend on: anything but a key, for a missing key is a sound state. `commands::run` undoes a command that was given one, at its end, with the
savepoint that it has anyway. So each command begins on records that are sound or missing, just as if it ran alone. Nothing of a cold run is ever kept, so no outcome changes and no behaviour version
is needed.

**Tests.** `ColdRun.UsesItsOwnCopyOfACollection`, and `RandomColdRuns`, which runs random transactions and scripts on collections of every layout, on a hot machine, on
one with no cache, and on one that keeps a random share of its records, and compares replies and every write. Its default seeds fail without this fix, without
[the one for long members](long-member-crashes-scouting.md), and without [the one for the lost read](glance-waits-for-ever.md).

**A regression that it caused.** A pipeline of 2,000 `LPOP`s of cold 10 KB elements then waited for the disk once a pop, and most were refused. A pop drops such an element's page unread, so a cold run of many
found all their pages; undone, each asked for the first again. A list's one tree stays sound whatever is missing, so list commands are not undone (`ColdRun.OfPopsFindsTheirPagesSideBySide`).
`ZPOPMIN` had the same regression (1,207 of 2,000 in doubt), so no pop is undone. That can leave a member in a sorted set's index alone, for the rest of a cold run, which the random test covers.

**Why the old tests missed it.** They ran one command at a time, on small values, with everything cold. The danger lies in a warm key with cold pages, and in the next command.

**Cost.** A counter in each lookup. After a hole, a script's later commands do not see that command's writes, so a cold run may guess worse and need another round.
