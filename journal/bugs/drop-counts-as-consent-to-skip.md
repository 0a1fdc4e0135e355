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

**What is left.** A process that crashes on the operation speaks for all earlier ones at its address. If the only survivor is started again within 10 s of its answers, on an emptied directory or one with no checkpoint past the operation, and crashes this time, the nodes skip without asking.

**Tests.** `test_nor_if_it_had_no_time_to_leave_proof`, `test_a_node_goes_on_once_a_dead_member_is_removed_and_its_positions_are_given_up`, `test_an_old_node_waits_for_a_new_one_to_give_up_a_removed_member`, and two of `SkipAgreementTest`.
