# Which tests were eased since 0.5.0

By: a review (a model), which wrote none of the changes.

A test may not be eased, and one that is replaced must be as strict. So we read every removed or altered line of the tests and their helpers since 0.5.0, and the lines added to the simulator's checks.
"Passes" means one run on two cores of a busy machine, unless it says otherwise.

## Weaker, and put back

| Test | What had been eased | Now |
| --- | --- | --- |
| `Watches.AStallOfTheLogMakesNoHolderSilent` | A stall of 4 s under behaviour 5, not 100 | It failed. [The system is fixed](bugs/log-stall-silences-a-watchs-holder.md) |
| `Time.AMachineWithAReplicaAndEveryNodeHasOneVote` | With the third replica down, it brought that back before it asked for service. All cases got a second more | **It fails, where 0.5.0 served.** That is the price of [not taking a standstill for a jump](../docs/architecture/log.md#log-time). The strict form is `Time.KnownFaultItsJumpStopsWritesWhileTheThirdReplicaIsDown`. The other cases have their first time |
| Three tests of `time_test.cc`: a leader's standstill beside a node's wrong wall clock, one follower against a standstill, and the order of writes that wait for a round | Deleted with the witness, though what they assert is still promised | They pass, under names without the witness |
| `ARequestInParts.IsForgottenOnceItsNodeHasLeft...` | Replaced by a test of behaviour 5 alone, though behaviour 4 still runs the old code | It passes, beside the new one |
| `test_just_under_the_limit...`, `test_a_large_board...`, and `outcome_in_time` in `busy_machine.py` | The first try no longer had to succeed on a machine that is not starved | They pass. The first [once failed in CI](bugs/lone-heavy-write-is-refused.md), for a cause that is fixed |
| `test_large_writes_are_served_beside_loaders...` | Replaced by a simulated test with 300 writes for each loader, not 1,000 | It passed 7 runs of 7. The simulated one stays |
| `SlowDisk.KnownFaultItDoesSoSoonerDuringADigest` | No longer compared a run with a digest and one without | From eight starts the digest made it sooner by -153, 345, 445, -318, -48, 99, -64 and -40 writes, so one pair is noise. `ADigestDoesNotMakeThatSoonerFromEveryStart` compares up to eight, and would see only a bias. The test that demands no `LOADING` at all stays, and fails |

## Changed with the behaviour

| Test | How the behaviour changed | The interface |
| --- | --- | --- |
| `Story.AWriteTakesFiveOrSixHops`, `Tree.AWriteClimbsInTwoHops...`; `Time.OnlyTheWritesFromTheLeadersMachineWaitForARound` is gone | [Every write waits for a round](bugs/witness-stands-still-with-the-leader.md). The bounds moved by exactly two hops | promises no latency |
| `link_test.cc`, `history/network.py`, the simulator's machine ids | Links no longer name machines. The check of dialects stays | says nothing |
| `reach_test.cc`: three tests of clean stops are gone; `test_stopped_nodes_count_until_they_are_removed` | A stop is no longer told to the log, so it is a kill, which `AnAbsentMajorityIsDroppedOnlyByAnOperator` covers | demands it |
| `reach_test.cc`: two tests of seats | A node moves with its directory. A new one no longer takes a silent one's place, as `Crew.NewNodesDoNotTakeThePlacesOfSilentOnes` checks | demands it |
| `Watches.ASilentHolderLeavesThemBehind...` | Under behaviour 5 the 700 ms count only while a transaction waits, and otherwise it takes 5 s. A node that was away leaves its watches behind by itself. Behaviour 4 keeps its bounds | names no time |
| `WatchLeftBehind.AFinishedOneEnds...` | A minute or a bare `WATCH` [no longer ends a finished watch](bugs/watches-end-on-evidence.md). Its room is bounded and tested | allows it |
| `Redirection.AnAddressThatWasSentAway...` | One `MOVED` gets one refusal of a scan, not one on every new connection. Programs that share an address [are guarded less](../docs/reference/guarantees.md#what-no-fix-can-remove) than in 0.5.0 | wants each key once, and no needless refusal |
| `test_an_import_that_others_leave_no_room...` | Its first story is now refused beforehand, which a new test checks. The others' keys come during the import, and the assertions are the same | says nothing |
| `test_a_whole_servers_file_flushes_everything` | `--flush` refuses a file that may be a shard's after other shards' imports, so the test first makes the cluster forget those | says nothing |
| `test_a_script_that_sees_more_than_its_empty_pop...` | The restore names three writes that do something else, and exits with 1. The data is judged as before | says nothing |
| `node_test.cc`, `test_drift.py`, `test_inspect.py`, `recovery_test.cc` | A copy is chosen by a file that is there, not by one that is missing | says nothing |
| `test_command_line.py` | Errors repeat no value that might be a secret | says nothing |
| `SavedCopies.*` | Followers keep copies by the log's bytes | says nothing |
| `chart/pods.py` | The Secret is made in the cluster, and has a test of its own | says nothing |
| `libraries/drivers/driver.js` | It follows the manual's new lines, which end a timer of ioredis 5. With the lines of 0.5.0, that library still repeats writes after a clean restart | says nothing |

## As strict, or stricter

| Test | Why |
| --- | --- |
| `invariants.cc`: a leader's log | It asked more than Raft promises. An entry must be in the leaders from the term that committed it on, not the term that made it |
| `invariants.cc`: trimming | Stopped and dropped nodes now count. The exception for a rebuilt log covers a story that is new |
| `ThreeNodes.OneWhoseTablesWereDamaged...` | The old form fails today only because the catch-up replaces every table, so that nothing needs repair. Each of the up to three absences has all checks of the data, and exactly one repair is still demanded |
| `Story` in `first_run_test.cc` | One line keeps the watch from being renewed, which is the tests' premise. No assertion changed |
| `log_clock_test.cc`, `cold_work_test.cc`, `draws_test.cc` | Known faults became ordinary tests |
| `disks_test.cc`, `budget_test.cc`, `rebuilt_log_test.cc`, `wrong_clocks_test.cc`, the rest of `slow_disk_test.cc` and `slow_cores_test.cc` | A known fault now fails once it is gone |
| `test_upgrade.py`, `test_import_again.py`, `test_log.py`, `test_watches.py`, `test_python_clients.py`, `test_pipelines.py`, `once_test.cc`, `expiry_test.cc`, `wrong_clocks.cc`, the simulator's workloads, faults and disks | More cases, and the same assertions. A seed now draws another story |
| `test_change_feed.py`, `test_libraries.py`, `test_ports.py`, `test_skipping*.py`, `test_watches_in_upgrade.py`, `range_fetch_test.cc`, `replica_test.cc`, `lost_zone_test.cc`, `reply_buffer_test.cc`, `dev/testing/` | Helpers were moved, renamed or extended |

## Checks that were eased before 0.5.0

| Check | Now |
| --- | --- |
| Large jobs are sent again after `LOADING`; pipelines that waited before their node knew its pace | Both are back, the second as `SlowCores.AlsoThoseThatHaveWaitedBeforeTheirNodeKnewItsPace` |
| One slower node in a costly crowd | Back with its first bounds, as a known fault |
| Costly pipelines of 100 and 50 writes; reads whose writes turn huge; a late reply in the simulator | Back, and they pass in `make test` |
| Node.js scripts have 120 s | Back, but for the one script that came with the 300 s |
| Reads in doubt at a lapse; late replies on a starved machine; ioredis after a crash; cluster clients in a failover; GLIDE's scans | The strict forms are in `tests/open_bugs/test_strict_checks.py`. `make test` keeps the allowances |
| A pipeline of 300 heavy scripts | Put back now, and it passes. It took 123 s, so only `make open-bugs` runs it |
| One `UNLINK` of 2,000 cold keys; 300 draws from cold keys in one read | Put back now, and they pass |
| A starved machine excuses `INDOUBT` in costly crowds | The strict forms are now in `tests/unsteady/test_costly_work.py`, and pass. `make test` keeps the allowance |
| The history test brings a replica back when clocks stop the writes | Still so. `test_writes_go_on_after_a_clock_jumps_while_a_replica_is_away` is the strict form, and fails |
| A read may share a write's doubt for 0.35 s of a silent log, not 0.05; deadlines start afresh with headway | Not put back: the interface now allows both. The first is a known issue |
| A lone `DUMP` keeps to 14 MB | Not put back: a lone read may now read any stored value. One in a transaction has the old bound |

## Tests that came after 0.5.0

Of these we read the removed and renamed ones, and every change from c2c07291 to 4accea99. The later ones are [below](#a-second-reading).

| Test | Verdict |
| --- | --- |
| `test_a_killed_feed_resumes_whatever_the_sizes_of_the_writes` | **Weaker.** Its successor has four times the log, and never resumes. Back in `tests/unsteady/`, and passed 12 runs of 12 |
| `test_a_followers_store_keeps_up_with_overwrites` | **Weaker in time:** twice the writes for half the size. The first form is beside that one, and passed as often |
| `LostLog.DoesNotCloseAPipelineWhosePacketsAreFarApart` | **Weaker:** 40 commands in a packet, not one. The first form fails, and is back as a known fault, `DoesNotCloseAPipelineWhoseShortCommandsAreFarApart` |
| `Stop.DoesNotCloseASlowPipelineBetweenItsPackets`, `Stop.RunsAllOfASlowPipelineThatEndsSoon` | **Weaker,** since their fix was partly undone. Packets that end with whole commands are a known fault with a test, which stands for the second too. The count of replies had been dropped, and is back |
| `test_nor_by_way_of_one_that_has_keys_of_its_own` | Of two opposite exports, the mistaken one now ends. Its check of the first copy has a test of its own |
| `Threads.AWriteThatAThreadTookOn...`, `test_a_following_backup_outlasts_one_bad_read`, `lateness_test.cc`, `reply_clock_test.cc` | The same assertions |
| `LostZone.AnOrderOutlastsACampaignThatCountsOnAHungNode` | Stricter, by [its author's runs](bugs/recover-gives-up-during-a-campaign.md), which we did not repeat |
| `SizeCheck.ADiskIsTooSmallForRestoredData...`, `Resolving.TheLastAddressServes...` | They went with fixes that were undone |
| `LostLog.DoesNotCloseAWatchingClientAtABlockingPop` | Reversed, as the interface demands. On the plain port that is a known fault |
| `RebuildInAnUpgrade.GoesOnWithoutAnOlderMemberThatIsLost` | The cluster serves as before, but now keeps the old behaviour until `remove-node` |
| Two tests of `recover` in `test_log.py` | They have their first story again, since the fix that spared it an order [was undone](bugs/restart-before-the-drop.md) |
| Tests of open bugs that became ordinary ones, in `slow_cores_test.cc`, `locator_test.cc`, `lost_zone_test.cc`, `test_upgrade.py`, `test_import_claims.py`, `test_secrets_in_errors.py` and `tests/unsteady/` | As strict. One that cannot show a restarted replica's disk to be current is still expected to fail |

## A second reading

By: another review (a model), which wrote none of the changes, nor the first review's.

It covers the tests that the first review put back (28aa7219), and every removed or altered line from 4accea99 to c79f91bf, commit by commit.

### Weaker, and put back

| Test | What had been eased | Now |
| --- | --- | --- |
| `test_an_older_replica_catches_up_beside_half_of_the_nodes` in `test_log.py`; `test_so_does_one_that_was_a_member_before` in `test_upgrade.py` | As they became ordinary tests, their 15 and 30 s became 60 | They have the first bounds, and passed 3 runs of 3 |
| `test_heavy_work.py`, and with it `unsteady/test_costly_work.py` | As helpers were split off, starvation during the set-up and the final reads came to excuse `INDOUBT` too | Only that during the load does, as in 0.5.0. They pass |
| `test_import_limits.py` | The first story, a file into a cluster that is already too full, was gone. The test that stood for it did not check the others' values, or a second run | It is back beside the new story, with the refusal that now comes beforehand, and passes |
| `test_an_import_shows_no_value_that_the_source_never_had`, from `open_bugs/test_split_writes.py` to `test_following.py` | It allowed the wrong value in a transaction that has the right one, in either order | No transaction may end on the wrong one, and it passes. Inside one no reader sees it. It is skipped if the machine is too slow for its premise |
| `SlowCores.OneNodeAtHalfTheSpeedIsWaitedFor...` in `slow_cores_test.cc` | When it failed, its node got 0.7 of the speed, and its least length became 6 s, not 8 | **It still fails,** on its own seed. It is back beside the eased one, as `KnownFaultOneAtHalfTheSpeedIsNotAlways`. Even six crowds in a row showed the fault on only 6 seeds of 8, so it is allowed to pass |

### Changed with the behaviour

| Test | Verdict |
| --- | --- |
| `lost_zone_test.cc`, `test_log.py`, `open_bugs/test_outages.py`, `log_cluster.h` | A replica's restart before the drop is an expected failure, in simulation and on real processes, since its fix was undone. The other stories are those of 0.5.0 again |
| Two tests of dropped nodes in `lost_zone_test.cc` | They give `--absent-ended`, since [a refusal is no longer believed](bugs/refusal-passes-for-an-ended-node.md). Their bounds are the same, and the form without the flag runs on loopback in `test_log.py` |
| `node_test.cc`, `recovery_test.cc`: a disputed copy that is damaged; `admission_test.cc`: a resent job with a new argument | Their fixes were undone. The same stories are known faults, and `recovery_test.cc` has its earlier form |
| `cache_test.cc`, `vacancies_test.cc` | Each had a test for one change that was undone, and 0.5.0 had neither |
| `watch_keeper_test.cc` | We agree with the first review. After `QUIT` or a close the table must still be empty |

### As strict, or stricter

| Test | Why |
| --- | --- |
| `time_test.cc` | The three tests have the workloads and bounds of 0.5.0. The known fault is the first form of its case |
| `watch_table_test.cc` | The stall is 100 s again. The bounces after it take the same 300 ms, and only add to a holder's silence |
| `slow_disk_test.cc` | The comparison of 0.5.0 could pass or be skipped, and never fail. The new one can |
| `test_scans_and_flushes.py` | Always 300 draws, where 0.5.0 halved them until they ran |
| `size_check_test.cc` | Stricter: with the guard for a running check taken out, the new form fails and the old one passes |
| `lateness_test.cc`, `budget_test.cc`, `census_test.cc`, `waiters_test.cc`, `node_test.cc`, `open_bugs/test_regions.py` | Known faults became ordinary tests, with the same stories and bounds. What is left of them has new known faults |
| `refusals_test.cc` | A slow pipeline at a stop may no longer get `NOTRUN` |
| `zones_test.cc` | The same distances and bounds. A node that does not serve now counts as cut off too |
| `small_disk_test.cc`, `range_fetch_test.cc`, `once_test.cc`, `uncharged_memory_test.cc`, `held_up_test.cc`, `rebuilt_log_test.cc`, `log_clock_test.cc`, `test_members.py`, `test_export_faults.py` | Renamed, moved or given more cases, with the same assertions |
| `dev/sim/`: `host.cc`, `network.cc`; `dev/testing/`: `front.h`, `random_commands.cc` | One more fault, and options that are off unless a test asks. A socket that is not probed now tells how long it has been silent, as a real one does |
| `lost_zone_test.cc`: a farewell at a new address; `small_disk_test.cc`: a fetch on a small disk | Known faults became ordinary tests, with bounds as tight or tighter |
| `node_test.cc`: a digest that gives way | The same eighths, now of the disk's room alone. One more case must not end the digest |
| `slow_cores_test.cc`: a write behind a heavy one's first attempt | Changed for a fix that was undone. It has its first 100 ms again |
| `recovery_test.cc`, `reach_test.cc`, `hot_keys_test.cc` | One more assertion or case each |
| `small_disk_test.cc`: a disk that is smaller than the data | A known fault became an ordinary test, with the same disk and writes |
| `chart/__main__.py`, `chart/pods.py` | The chart has no hook now, so a pod's own exit status is checked in its place. Clients write while it scales down |
| `open_bugs/test_split_writes.py`, `open_bugs/test_followers.py` | New tests, and imports for them |

## A third reading

By: a third review (a model), which wrote none of the changes. It only read them, and ran none of these tests.

It covers every removed or altered line from c79f91bf to 4f967e9d, where `dev/` has none, the second review's restorations (f16f53a7, d02f7264), and three earlier changes.

### Weaker

| Test | Verdict |
| --- | --- |
| `test_an_import_shows_no_value_that_the_source_never_had` in `test_following.py` | **Its timing was eased.** It waits 0.5 s after the expiry, since its sibling failed without that. The gap that this avoids is a real fault of a few milliseconds, so a forecast that came up to 0.5 s late would now pass. `test_nor_a_value_if_its_key_expires_just_before_the_write_arrives` shows the gap, as an expected failure outside CI. The assertion is unchanged |
| `SlowCores.KnownFaultOneAtHalfTheSpeedIsNotAlways` in `slow_cores_test.cc` | It has the first form's speed, load, seed and 8 s. But it is skipped for any error, lost lease or answer of over 2 s, and passes without them, so **it guards nothing**. The ordinary test has 0.7 of the speed and 6 s, with the same checks |
| `test_a_sources_flush_is_one_write_also_with_a_name`, from `test_following.py` to `open_bugs/test_split_writes.py` | An expected failure now, since its fix was undone. The story and bound are the same, and CI still runs it. `test_nor_a_flush_of_its_own_keys` is gone: it showed the same batches under a lower work limit |
| `Locator.SoDoesOneThatStops` in `locator_test.cc` | A known fault now, since its fix was undone. It has lost the case of a sentinel on the stopping node. Two new tests check that such a node answers |
| `AScriptBehindAScriptThatPushes...` in `waiters_test.cc` | A known fault again, line for line, since its fix was undone. The pushes by a transaction and by a blocking move are known issues that now have no test |
| `NorIsItChargedForCopiesThatAreNotMade` in `uncharged_memory_test.cc` | It no longer demands that a huge `SISMEMBER` runs, since [that is charged again](bugs/set-lookup-copies-a-huge-member.md). It has four more commands, and a new test bounds the memory of that one |

### As strict, or stricter

| Test | Why |
| --- | --- |
| `chart/__main__.py`, `chart/pods.py` | Every pod must now exit with 0, and takes its processes with it. The earlier steps still demand three zones, and a new one two. The new writers fail at `INDOUBT`, but take `LOADING` for a close |
| `test_log.py`, `test_upgrade.py`, `test_heavy_work.py`, `unsteady/test_costly_work.py`, `test_import_limits.py`, and the assertion in `test_following.py` | The second review's restorations only tighten |
| `admission_test.cc`; the helpers in `slow_cores_test.cc` | Moved into helpers, with the same loads, seeds and bounds |
| `digests_test.cc` | The same node, keys, disk and expected error, in a fixture. It must now end within 60 s, and its writer may connect again |
| `importing.py`, `test_import_claims.py`, `open_bugs/test_regions.py` | Helpers were moved. The distance is still 0.15 s, unless a test asks for another |
| `node_test.cc`, `small_disk_test.cc`, `budget_test.cc`, `pipeline_test.cc`, `refusals_test.cc`, `range_fetch_test.cc`, `open_bugs/test_shard_files.py` | Only additions |

## 0.7.0

By: a review (a model), which wrote none of the changes.

It covers every removed or altered line of the tests, the simulator, the models and the `Makefile` from cd7822db to 65023e74. The tests that it put back were run, on a busy machine. The others were only read, unless it says otherwise.

### Weaker, and put back

| Test | Change | Verdict |
| --- | --- | --- |
| The simulator's operator | No node moved during a change of members, no change began while an old address counted, and a node moved once, not up to three times | The overlap and the series are back, with a second admin client. Seeds 1 to 500 pass, and each planted bug is found. Two limits stay, below |
| `test_nor_does_its_own_if_the_source_tells_only_lifetimes` | The importer's clock was 2 h ahead, not behind, since the shim made a young machine's boot clock negative | Only a clock that is behind expires keys early. The shim is fixed, and both cases pass |
| `test_the_previous_release_does_not_go_on_in_the_middle_of_a_write` | Deleted, as 0.5.0 is refused | 0.6.0 is not, and the export changed again. It is back as `test_either_release_takes_over_in_the_middle_of_a_write`, in both directions, and passes |
| `test_nor_those_of_an_earlier_one_that_had_none_yet` | Deleted, as `--follow` takes no `--name` | An import that does not follow still has a name. It is back with one, and its keys are spared. The follower ends at the flush, as it does beside a later import |
| `test_so_does_one_that_was_a_member_before` in `test_upgrade.py` | Deleted with 0.4.0 | The same holds for 0.6.0. It is back with its 30 s, and passes |
| `CatchUp.WithoutDirectIoNoCopyIsFinished...` | Split into a passing failure with no sync in it, and a lasting one | A passing failure that a sync meets was left out. It is `NorIfSyncsWorkAgainAfterItsProgressMissedIt`, and passes |

### Weaker, and not put back

| Test | Change | Verdict |
| --- | --- | --- |
| The simulator's operator, with one node | That node does not move during a change of replicas | **With the overlap, seed 114 fails.** A replica is removed before any node has seen that, so the moved node, a new member now, is not admitted though every replica runs. Nothing is lost, and `status` points to `recover`. But it also says that every replica would do |
| The simulator's moves | One old address at a time | More could be most of the members, which is outside the promises. `Reach.TheAddressesThatANodeHasLeft...` has five |
| `test_an_old_node_says_that_it_must_be_upgraded` | Its successor, with 0.6.0, no longer checks that the node is no member afterwards | **That check fails.** The node joins, ends at the copy's format, and is listed until `remove-node`. A cluster of 0.6.0 does the same with a node of 0.5.0; only 0.4.0 was turned away first |
| `LongHistoryOnASmallDisk.ItStillCopiesItsOnlyRunningPeer` | When it failed, its pause became 10 s, not 1, and its node got at least 1 MB | **Its timing was eased,** around [a limit that is real](bugs/one-of-two-replays-all-history.md). The strict form is `KnownFaultOrIfItsPeerHasMergedEverythingSince`, and fails. The bounds are the same, on three seeds. No real node has under 64 MB |
| `Storage.ALongLogKeepsFewFilesOpen` | 9 files, not 3 | A limit was raised. The guard against failed syncs needs a descriptor for each lane, and 9 is exactly that count. It is still constant, beside over 40 files |
| `Costs.OfEveryCommandAndOption...` | Leaves out the new `LOCKSTEP COMMIT` | No older command is spared. But no test compares this one's cost with its charge |
| `test_client_limits_follow_the_memory`; a late reply in `open_bugs/` | Skipped in a cgroup below their `--memory`, which a node now refuses | The first is not skipped here. Under a limit below 256 GB it would always be, and no unit test stands in for it |

### Known faults whose stories changed

A known fault fails once it no longer shows. So a harder story asks more of a fix, and excuses nothing.

| Test | Change | Verdict |
| --- | --- | --- |
| `SlowCores.KnownFaultOneSlowNodeGetsTheCostlyWrites...` | A speed of 0.25, not 0.3 | Not eased, but **marginal**. We confirmed that 0.3 no longer shows it. Nor did 0.25 when it came after a run at 0.3. Why is not traced, so its end would be no proof of a fix |
| `Digests.KnownFaultOneIsRefused...`, `Reach.KnownFaultItStaysIfOnlyOneNode...` | Up to ten tries; each node as the sender | Stricter. The first story is still the first try, and a fix must pass them all |
| `test_a_full_standby_has_room_for_a_key_that_is_sent_again` | Kills the export, where it paused it | The pause is fixed, and an ordinary test has it |
| `Simulation.KnownFaultANodeEndsAfterJoining...` | Deleted | Fixed, and its seed has another story now. `Promises.*` and the model tell it on purpose |

### Changed with the interface, or gone with a mechanism

| Test | Change | Verdict |
| --- | --- | --- |
| `history/testbed.py` | A jump of any size beside an absent replica may stop writes, not only one under 600 s | The interface demands it: "however far it is off". The jumps, the other conditions and the checks of expiry are the same |
| `log_clock_test.cc`, `time_test.cc`, `test_clocks.py`, `open_bugs/test_outages.py` | A long jump is a dispute | The same rule. The tests of disputes gained 1 h and 100 h, and a known limit became a case that passes |
| `crew_test.cc`, `lost_zone_test.cc`, `reach_test.cc`, `disks_test.cc`, `test_members.py`, the labels in `node_test.cc` | A new address is a new member, so some stories need `remove-node` or `recover` | The interface demands it. Those that are gone tested trails and labels. The test that a directory counts once is unchanged |
| `replica_test.cc`, `orders_test.cc`, `given_up_test.cc`, `upheaval_test.cc`, `test_log.py`, `test_members.py`, `test_operations.py`, the simulator | A node stops serving before it is removed | The interface demands it. The assertions are the same, but that a stopped node exits with 0 |
| `refusals_test.cc`, `pipeline_test.cc`, `locator_test.cc`, four system tests | A writer gets `NOTRUN`, and is moved after 10 s. A stop cuts a pipeline that is still arriving | The interface says each. The new test has 36 cases with both bounds, and stops have less time |
| `test_import_*.py`, `test_following.py`, `test_migration.py`, `open_bugs/test_shard_files.py` | No `--flush` with a file, and no `--name` with `--follow` | Refused by the interface, which two new tests check. The others take a live server or `--replace`, with the same assertions |
| `test_an_import_that_has_met_a_full_cluster...` | The import ends with `OOM`, where it went on once there was room | It went on only by parting the transaction, and the manual has always said that it stops. The late attempt must still have no effect |
| `for_redis_test.cc`, the tests of rewritten libraries | Deleted | An export changes no library's text |
| `test_change_feed.py`, `test_following.py`, `open_bugs/test_split_writes.py` | A large write arrives whole or not at all | Stricter. Under the first stories' work limit of 5,000 the write does not arrive: the tool ends, and names the limit |
| Three tests of evictions in `test_export_faults.py` | Skipped on Valkey, which evicts nothing in import mode | `make test` runs that file on Redis, as before |
| `test_upgrade.py`, `test_log.py`, `test_ports.py`, `test_watches_in_upgrade.py`, `test_rescue_*.py`, `open_bugs/test_unguarded_resends.py`, `receipt_test.cc`, `rules_test.cc`, `watch_keeper_test.cc` | Run beside 0.6.0, or deleted with the code for older releases | Upgrades roll only from 0.6.0. `test_outdated_releases.py` has the stories of a stop, for more releases. Watches beside 0.6.0 are tested on the strict port alone |
| `legacy_test.cc`, `same_state_test.cc` | The protocol is deleted | The five tests of a donor's pace are in `transfer_test.cc` |
| `test_skipping.py`, `test_drift.py`, `test_inspect.py`, `node_test.cc`, `recovery_test.cc` | `--give-up`; a position in `chosen` | The interface says nothing. They check more refusals, and the same data |

### As strict, or stricter

| Test | Change | Verdict |
| --- | --- | --- |
| `harness/failed_sync.cc` | Tells each descriptor of the error, not one in the process | As Linux does. The program passes with the earlier mock too |
| `history/connection_checks.py`, the simulator's connections and disk, the model of recovery | New checks, faults and states | Stricter. A simulated node's memento outlasts a power cut, as a real one does not |
| `test_following.py` | Its two waits of 0.5 s are gone | That undoes the easing which the third reading found |
| `ThreeNodes.BothPeersGiveIfTheCopyIsShared...` | When it failed, its nodes got at least 1 MB | The test was wrong: a donor with 64 KB rightly hangs up. The assertions are the same, on four seeds |
| `test_a_node_that_does_not_know_the_clusters_rules_yet...` | 30 MB, not 20; a command of behaviour 6 | A node no longer begins with an older behaviour's limit, so 20 MB fit. The assertions are the same |
| `Snapshots.CanBePublishedBeforeTheReplyToAWrite` | Forces readers onto old versions | Its planted bug has no effect under locks. The assertions are the same |
| `Gate` in `test_export_faults.py`, `tests/chart/`, `request_rig_test.cc` | Helpers and bounds | No assertion is looser |

## 0.7.0, a second reading

By: a review (a model), which wrote none of the changes but those that it put back.

It covers every removed or altered line of the tests, the simulator and the models from 57c82e39 to 8409fb59. No test was deleted, but one that came and went with its mechanism. The tests that it put back were run. The others were only read.

### Weaker, and put back

| Test | Change | Verdict |
| --- | --- | --- |
| `Time.ANodesWritesStayInOrderWhileTheyWaitForARound` | 40 to 55 ms, not 50 to 65 | Its writes met no round any more. Its bounds and its load are back, for a node that the leader feeds. That takes six hops, so the node is 5 ms from the leader, not 10. With 10 it takes 66 to 67 ms, and among five replicas 75. The other form stays, as `AlsoWhileTheyGoThroughAFollowerAndNeedNoRound` |
| `SharedSends.EachSendIsMadeOnceWhileThreadsOwnAndHelpByTurns` | Every other batch finds no helper, and goes to the ring | Half as many batches were open to other threads. It has twice the rounds |

### As strict, or stricter

| Test | Change | Verdict |
| --- | --- | --- |
| `Story.AWriteTakesFourHops...`, `Tree.AWriteClimbsInTwoHopsFromAnyDepth` | A hop less | Stricter above. The second still has both bounds, and they are closer |
| `Zones.SoDoThoseBelowIt` | Was a known fault | Stricter, with the same story. With five replicas the fault should remain, and no story has five far ones |
| `test_clients_that_read_late_get_their_replies_from_the_spool` | Moved out of `open_bugs/` | The same clients, sizes and wait, and also over TLS |
| `test_an_import_does_not_repeat_a_write_whose_large_reply_is_lost` | The second try's reply is lost, not the first's | The first is now undone, and has no large reply. The assertions are the same, and need a third try |
| `test_prometheus_answers_every_query_and_raises_the_alerts` | A sound cluster may raise `HasNoBackup` | The alert is new, that cluster has no backup, and it must raise it |
| The history test, the libraries' trials | Passwords, a strict port, a story and a worker for local reads | No check is looser. A seed's draws differ, and the history test no longer runs without a password |
| `test_following.py`, `run_store_test.cc`, `thread_pool_test.cc`, `test_rotation.py` | One more case each | The old cases have the same assertions |
| `request_rig_test.cc` | Lower bounds, and one more row | Stricter |
| `snapshot_test.cc`, `branches_test.cc`, the rest of `shared_sends_test.cc`, `testing/front.cc`, `certificates.py`, paths of the manual | Signatures and names | No assertion changed |

`operation_fuzz` compares the two decoders by encoding what each found. The plain one passes over a request's user, so the comparison now takes that from the other. The lead made this change, and nobody else has read it.

## The replay of a fresh log

`test_a_fresh_log_gives_the_same_state_in_a_restore_and_on_a_node` asserted that a new node copies no peer. But a node does that by design when its replay is slow, and with six such tests on one disk it did so each time, on an earlier build too.
The other nodes are now stopped during the replay. A second reader (a model) saw that they could then copy the new node unnoticed, so no node may have copied or been repaired.

## `STALESEQ` after a purge

The simulator excused it for any resend, even if each earlier try had been refused and so had left no reply to forget. Now only a try that was answered or in doubt counts.

The history test lets no two stale copies excuse each other. A second reader (a model) checked that change. The copies that may excuse are a subset of the former ones, so nothing passes that failed.
And a right `STALESEQ` after a purge needs a copy that ran, whose own outcome is its reply or a doubt, so no correct run fails.

## A flush in parts

`test_a_flush_that_is_too_much_for_one_write_goes_in_parts` asserted [the fault itself](copies-show-only-whole-states.md). Two tests replace it: a flush is one write, or it ends the import and deletes nothing.

## Costly pipelines on a starved machine

`test_each_pipeline_runs_in_order_as_far_as_it_was_acknowledged` failed 9 runs of 10 when it was pinned to one or two cores. It forbade two things that the interface requires there:
a connection whose first write is refused with `TRYAGAIN` is closed at its next write, and the rest of a pipeline may run if it arrives after the head got `NOTRUN`.
Both are now allowed, but only while the machine is seen to starve the nodes, and never in the strict form in `tests/unsteady/`. In every case it checks that exactly the acknowledged writes ran, in order, but for those in doubt.
A tester wrote this, and a second reader checked that it is as strict as before on a machine that is not starved. Both are models.
