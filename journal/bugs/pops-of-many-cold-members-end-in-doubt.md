# A pipeline that took dozens of members at a time from a cold sorted set ended in doubt

Long pipelines of pops now [run whole](../headway.md).

Found by: a tester of data (a model), on the real system. `SPOP` proved to do the same.

**How it showed.** Of 1,200 pipelined `ZPOPMIN z 40` on a disk of 10 ms, about 850 got `INDOUBT`, and other writes waited as long.

**Causes.** There were four.

1. Such a pop costs 100 units and needs 40 pages that lie apart. All 1,200 fitted in one window, which so held 48,000 reads.
2. No scout finds those pages, since it sees the members that the pop ahead of it takes. A rehearsal has time for two or three.
3. The trickle takes a read that is 2 ms slower than the quickest for a sign of a queue at the disk. A loop that is busy scouting adds that much, so it fell to 64 reads at once: 6,000 a second, whatever was asked for.
4. With rising bounds on the score, each scout went through all that the commands ahead of it would remove, and the loop's turns took up to 0.3 s.

**Fix.**

1. From behaviour 3, each such page beyond 8 counts 32 units toward the write's allowance, so the log holds about 4,096. The rest waits outside, where it can be refused.
2. A removal by range that misses in its turn, with more writes to its key queued, looks up the next members without charge and reads their pages, and the neighbours of those that will be joined.
3. The trickle allows as much queueing as the quickest read took, and 2 ms at least.
4. A scout leaves a range of over 512 members alone.

| 1,200 pops of 40, two nodes on four busy cores, one run each | ran | `INDOUBT` |
| --- | --- | --- |
| before | 350 | 850 |
| reading ahead alone | 370 | 830 |
| with 1 and 3 | 410 | 0 |
| with the neighbours too | 550 to 1,200, in 7 runs | 0 |

On a machine with a load of 100, 1 run of 60 still had 202 in doubt. A lone connection's margin is 0 while its windows take under 0.3 s, so its last one, sent at 1.5 s, had nothing to spare for a stall.
A queue with over four windows left, which would be cut short anyway, now stops 0.2 s sooner (`Admitted.ALongCostlyPipelineSendsNothingAtItsLastMoment`).
Then none of 90 runs had any, and the last reply came after 1.6 s at the latest. This misses a queue whose write has just bounced for coming late, since its cost is then taken as small again.

**Wrong guesses.** That reading ahead would do by itself: only a trace of the trickle showed the third cause. Then that the pace's small window hid the queue from it; that is so, but most stalls were for joins.

**Tests.** `AdmittedPops.*`, `ColdSortedSet.*`, `SlowDisk.*`, and `test_batches_popped_off_a_cold_sorted_set_are_not_left_in_doubt`, which had been expected to fail.

**Cost.** Large pops count as costly on hot data too, so a deep pipeline of them is sent about 4,000 members in each round of the log.
A tester of the fix (a model) showed what follows: of 3,000 pipelined `ZPOPMIN k 100` on hot data, about 1,400 now get `NOTRUN` on a busy machine, where none did (`test_a_long_pipeline_of_large_pops_runs_whole_on_hot_data`, expected to fail).
The charge must be the same on every node, so it cannot go by what is cold, and small data is cold too after a restart. The fix stays, since a pop in doubt loses its elements and a refused one does not.
Up to 4,096 members' pages may be read in vain. On a disk that is slow because it queues,
other reads may take twice as long beside a large write. `SPOP` is bounded but not read ahead, so more of its pipeline is refused.
