# Recovery on small data took a minute

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** After a power cut, on a disk of 5 ms, a node with 10 to 108 MB took 49 to over 70 s to serve, where 15 are promised (the
cases `storage/recovery-after-deletions` and `recovery-after-draws`).

**Cause.** A restart applies up to 10 s of log again. That work had run on hot records, and now all are cold. Queued writes are read ahead, but a sweep
depends on the one before it, and a script that draws a key needs a listing and then the key. So the reads came one after another: tens of
thousands of them.

**Fix.** A node that has not yet served, and has stalled 32 times in over 300 ms, reads its whole store into the cache in one sequential pass, if
it is no more than twice the cache. That mends any chain of reads, not only the two that were found. A record is taken only if the cache does not
know it and nothing has been evicted since the start, so an older value never replaces a newer. The simulator does it at random.

A donor of small data also reads at ordinary priority now. It no longer rested, but its thread was still the last to get a core.

The deletions then recovered in 1 s, and the draws in 9. We took that for the processor time that they had needed the first time, until it became 21 s on a busy machine.
The draws need 13 µs each. But up to 4,096 of them had been scouted before the pass ended, and each still waited for its listing, one at a time, though all its keys were in memory by then.
The end of the pass now drops what the queued operations had asked for.

The draws still took 9 to 21 s in some runs. `INFO` during the start showed why: 4,600 operations a second, and only 7 stalls. A wait for a read that was asked for ahead of its operation's turn is no stall, so the pass began late, and by chance.
It now begins when apply has *waited* for 200 ms in all. With 150,000 draws to apply, the node served after 3 s, where it had taken 6 s for 86,000 (one run each).
That alone let a single slow read begin a pass, which `test_a_crash_between_the_slices_of_an_operation_names_it` showed. So the node must also have applied or stalled over 32 times. A count of its disk reads in place of that missed the draws in the simulator.

Work that does keep a core busy would be done again for up to the 10 s between two audits, which leaves no margin on a busy machine. A node now also makes a checkpoint after 5 s of applying.

**Tests.** `Preloading.WorkThatWasHotIsAppliedAgainInTimeOnASlowDisk`; `DrawsDoNotWaitForListingsThatItHasMadeNeedless`, which took 10.4 simulated seconds and takes 0.7; `BeginsAlsoIfAllThatApplyWaitsForWasForeseen`; `Machine.ARestartHasOnlyAFewSecondsOfWorkToDoAgain`.

**Cost.** One pass over the store, in slow starts only. A node that applies for over half of its time makes twice the checkpoints.

**Not taken.** A new checkpoint to read from: it waits for the end of the entry, and in the test one entry held the whole chain. Scouting sweeps: each needs the one before to have run. Preloading at every start: most have nothing to apply. Slow fetches have
[a file of their own](catch-up-is-slow-on-a-busy-disk.md).
