# A node's automatic drop counted as its consent to a skip

Found by: a review. A tester (a model) showed it on real processes.

**How it showed.** A script hung three nodes. The fourth answered it and one more write, and was killed with its disk intact. Once it had been dropped, the others skipped the script, and an acknowledged increment was gone.

**Cause.** The nodes wait until every member has crashed on the operation, and they counted seats. A drop, which only a timer causes, ends a seat.

**Fix.** From behaviour 5, a member that is dropped behind the operation is awaited until it returns, another takes its place, or an operator removes it or rebuilds the log.
All nodes must find the same horizon, whichever checkpoint they begin at, so the reading ahead follows upgrades itself.

**Test.** `SkipAgreementTest.AMemberThatWasDroppedIsAwaitedUntilAnOperatorRemovesIt`.

## A removal is no consent either

If an operator removed the only node that survived, within 10 s of its answers nothing else showed them, and the others skipped. The log is the same as if that node had crashed with the rest, so only the operator can decide.
The nodes now refuse, name the positions from the operation to the end of that member's seat, and go on with `--give-up FIRST-LAST`. The pair must be exact, so that a wide or forgotten one gives up nothing.

| option | verdict |
| --- | --- |
| each node logs "I got past it" before it answers | Doubles the rounds of every write. Not built |
| a removal makes no horizon, from behaviour 6 | A cluster that is still at behaviour 5 keeps the fault, and there are two rules for a replay |
| keep the horizon, and refuse to go past it | The horizon is then in the log although nobody has consented. A node of 0.6.0 goes on, and a survivor that comes back answers writes behind a horizon, where no evidence counts |
| **log the crash first, and announce only when every member has, or is given up** | The rule for the horizon is untouched, so old logs and old nodes agree. One new node holds back all old ones. It costs one more round of the log in a skip |

The refusal also holds at a horizon that nobody has confirmed, for a member that came and went between two announcements. So a skip that 0.4.0 made without a member needs `--give-up` in a replay, if its log has no confirmation.

## Nor is a later crash at the same address

At first a process that crashed on the operation spoke for all earlier ones at its address. A review showed on real processes what that costs: the only survivor answers a write, is killed before its next audit, starts again and crashes this time. The nodes skipped without asking, whether its directory was kept or emptied.

So the rule is now of starts, not of addresses: each that has been a member since the operation is reported, or its positions are given up. A removed node is one case of that. But in every ordinary skip the first starts have died without a word, and the log cannot tell them from a survivor.

| option | verdict |
| --- | --- |
| every skip needs `--give-up` | No new file, but an operator who is always asked learns nothing from the question |
| doubt only a start that has logged a write behind the operation | Under load all have. And one that only answered reads has shown the operation's effect too |
| keep the applied position in a mapped file | It would also clear a start that the kernel killed. But it holds only until a reboot, and the loop could wait for the page's write-back. Not built |
| **the crash handler appends the start and the operation to a file, and a later start reports them** | Costs nothing until a crash. Whatever is lost leads to a refusal, so the file needs no sync |

A trial writes its record as it joins, since it answers nothing however it ends. Otherwise each try would add a start in doubt, and the positions to give up would never stand still. To write it only before the operation runs missed the trial that finds nothing to try, as in a second skip.
A process that applies the log a second time, in a repair, records no crash at a position that it had passed.

**Cost.** `--give-up` is also asked for where nothing was answered: after a kill for lack of memory, a start that was stopped while it caught up, or any crash of 0.6.0.

**Tests.** `test_nor_if_it_had_no_time_to_leave_proof`, `test_a_node_goes_on_once_a_dead_member_is_removed_and_its_positions_are_given_up`, `test_an_old_node_waits_for_a_new_one_to_give_up_a_removed_member`, `test_a_survivor_that_crashes_at_its_next_start_does_not_consent_for_the_first`, and three of `SkipAgreementTest`.
