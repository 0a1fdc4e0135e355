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
