# System tests that failed by chance

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How they were looked for.** The whole suite ran again and again, on the disk and in memory, and also in three hostile ways: with a random member
stopped for up to half a second at a time; with the test itself put to sleep for up to 1.2 s before a command; and with each sync taking 5 to 300 ms.
Each run noted its slowest reply and the share of each `wait_until` that it had used, which finds a thin margin long before it fails.

| Test | What it rested on | Now |
| --- | --- | --- |
| `test_a_slow_reader_of_the_file...` | The allocator giving back the memory of the load in time: with files in memory, 4 runs of 12 had 65 to 69 MB for a bound of 64. On a busy disk it passed only because it was slow, with 100,000 reads a pass, and 32 s of a wait's 60 | The node is restarted after the load, and its peak is judged in place of one sample. The list has the same size in 400 elements: 600 reads |
| `test_many_draws_from_cold_keys...` | 18,000 reads of the disk within a read's 4.5 s, or a write's 1.8 s. It was sent again until a try happened to be quick, for up to 270 s | The write is sent under `ONCE`. The read halves its draws after each refusal at the deadline. 100 draws would kill 0.3.0 too, but need only 3,000 reads and so seem not to pass the bound on windows |
| `test_redis_py_sends_a_long_pipeline...` | Its 4.9 MB being taken for a bulk load, or running in 1.5 s. It takes 0.8 s, and its end got `NOTRUN` once | 25 MB, by longer keys |
| `test_pitfalls.py` | A command blocking within 0.2 s, and a write and a `WATCH` within 0.5 s | Both wait for the condition |
| `test_a_draw_just_after_very_many_keys_have_expired` | The node's time passing a deadline within 0.3 s | It waits until one of the keys is gone |
| Three of `test_migration.py` | A write to the cluster within 1.5 s, and two commands within 50 ms | 4 s, and one pipeline |
| `test_descriptors.py` | No write being refused, since it went on with that connection, which then takes no more | It has spare connections |

Only the first three were seen to fail or nearly so. The others were found by reading.

`test_a_large_board_is_copied_and_trimmed_in_256_mb` has two writes of about 0.7 s each, and missed their deadline in 2 of 7 runs, both at a load of over 100. As in `test_work_limit.py`,
they are now sent again under `ONCE`, and the first try must have the answer unless the node was seen to be starved.

**The history test beside a wrong clock** failed once in 38 runs. The leader was killed, and within the next second another replica's clocks
jumped twice by a second. Two clocks cannot outvote each other, so writes were refused, as documented, while the test waited for
a recovery that needed the third replica. The jumps are as they were. If one of under 10 minutes has come since a replica went away, and there is a leader but no write
for 3 s, the test now brings that replica back and counts the recovery from then. Holding the jumps back meanwhile would have been simpler, but
would never show what clients see during such a dispute.

## A second look

Found by: a reviewer (a model), who read the changed tests and ran some with members stopped for a second at a time.

| Test | What it rested on | Now |
| --- | --- | --- |
| `test_scans_past_a_low_work_limit...`, and `test_a_large_value_written_late...` among the known faults | An old node joining as soon as the new ones. If it was 0.3 s late, they went on to behaviour 3 and it aborted | `form_with_old_node_first`. With the old node 1 s late, the first test failed before and passes now. The other tests that mix releases already began with an old node |
| `Costs.*` | The core's speed. Beside other load the worst case was at 8.5 of the 12 allowed, and with processor time counted threefold it failed | A run that seems dear is made again, and divided by how much slower a fixed piece of work is just then. On an undisturbed core the limit is the same. On a disturbed one it is looser, by 2 at most. The worst is under 4 |
| `ThreadPool.AJobGivesWay...` | Neither thread being kept from running. An idle loop that starts 10 ms late also counts as busy | Only time in which the loop is as the case wants it counts. The old form passed 240 runs of 240, so this was found by reading. Four planted faults each fail their case |
| `test_deleting_a_cold_list...`, `test_a_win_that_bounces_stands` | No write ending in doubt | Unchanged. Writing under `ONCE` was tried and undone: a second reader showed that it hid refusals and doubts, and neither has been seen to fail |
| `test_skipping_what_made_no_difference...`, `test_the_wait_after_a_rebuild...` | No write being refused | One connects again after a refusal, and the other sends its first write again |

`test_what_found_nothing_takes_nothing` keeps its bare writes, since a write under `ONCE` is another of its cases.

**Checks that had become weaker, and are back.**

| Test | Checks again |
| --- | --- |
| `Costs.OfLoops...` | The memory of the first run, within 2 MiB and five times the charge, so a buffer that is grown and kept counts. The test of every option never had this bound, and a `SORT` with `STORE` is just over it |
| `ThreeNodes.BothPeersGive...` | That a whole node uses both donors. The simulator already had a way to share a small copy |
| `test_a_slow_reader_of_the_file...` | Memory for each element, with 500,000 of 32 bytes. The node peaks at 21 MB, of 64 allowed |
| The history test beside a wrong clock | That the clocks are the cause of a stall that it excuses: a leader must have logged the dispute during that fault |

Asking `lockstep status` for the cause was tried first. With five times as many jumps, it failed to end 3 stalls of 32 within 15 s: each jump begins a new term, which forgets the dispute for a moment.
The leader's output named all of 23 stalls, 12 of them with jumps of only a second.

**Still open.** In one of eight of those runs, the writes of one pipelined connection got `INDOUBT` after 3.07 s. The leader had been paused, the log had moved briefly, and then the clocks disagreed.
The connection had been [taken for a bulk load](bugs/short-pipeline-taken-for-a-bulk-load.md), so the history test can still fail by chance.

**Two failures at a load of 120,** while the whole suite shared its cores and disk with a search of seeds and the heaviest cases of storage. Neither is traced, and neither test was changed.
`test_filling_and_rewriting_everything[16-2000]` got `INDOUBT`; its replica had taken 0.6 s to form. The history test at capacity had seven replies after about 2.1 s, before any fault, on a connection where they
stood behind a read of 2.2 s; a node lost its lease in the same second. Both look like stalls of the disk. Afterwards the first passed 15 of 15 runs and the second 3 of 3, as with 69bac7e, in the same times.

## A sentinel's listener never heard that its node was back

`test_sentinels_name_another_node...[pause]` timed out once in CI: after the paused node resumed, no `+switch-master` came.

We first looked for a lost note or a missed wake-up after the pause. There was none: 740 pauses of real processes on three crowded cores passed, and so did about 5,000 in the simulator. All of those had a fast disk.
With the log's syncs slowed to 150 ms, 4 runs of 28 failed, and in each all three sentinels named the heir, long after the return. So the client had never belonged to the paused node.

A node said `state:serving` as soon as it could read, and only then logged the note by which the others learn of it. A barrier needs no sync and overtakes that note. So the test picked a client of the first node while another was still unknown, and
the first switch that it heard was that one's arrival. Users could meet the same gap: a lone node's sentinel answered nil just after `lockstep up` had printed `ready`.

`INFO`, `/ready` and the metrics now say that a node serves only once its note has been applied, and its own sentinel and map wait for that too. The system test is unchanged.
`Locator.ANodeSaysThatItServesOnlyOnceItCanBeNamed` holds the note back, and fails without the change.
