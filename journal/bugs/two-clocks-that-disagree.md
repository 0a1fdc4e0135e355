# With one replica down and another's clock slow, keys expired late, and then early

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

The case `admitted/slow-clock-with-one-down`: one replica of three is dead and another's clocks run at half speed. A key set for 10 s is still there after 16. One that is
then set for 15 s goes 8 s early, when the third replica returns.

## Cause

Log time keeps to the slower of two clocks, since following the faster could expire everything. A write did wait for a majority to say that it was no later, but gave up after 750 ms
and took the slow stamp. Reads were never told.

## Fix

Nothing says which of two clocks is right, but the truth lies between them. So the leader now works with both ends.

- Each replica says how late it is *at the latest*. A write is stamped once log time is within 75 ms of what a majority said after its arrival, however long that takes. A slow clock then
  delays a write by its error, and the stamp is right.
- A barrier carries the same upper end. Nodes already sent a read to the log when a deadline lay within their doubt, so a key that may have expired is not shown, and all other reads go on.
- Beyond 1 s, waiting would end in `INDOUBT`. The leader then closes as it does for a full log, which nodes of every release answer with `TRYAGAIN`.

Taken alone, that would stop writes for any wrong wall clock while a replica is down. Three pieces of evidence say which clock is wrong, and are used:

| evidence | rule |
| --- | --- |
| A sound machine's two clocks are both right | Each replica carries the last upper end on by its monotonic clock, and says the earlier of that and its wall clock. It learns the upper end from its own barriers, so it survives a change of leader. |
| A jump is a gap that nobody else saw | After a gap of over 10 minutes in its own running, a replica takes the gap out if log time goes on as though under a quarter of it had passed. |
| A clock that starts behind its own log is wrong | The others set the time. |

Late answers could hide a slow leader, so [every write waits for a round](frozen-leader-stamps-old-time.md).

| option | verdict |
| --- | --- |
| Refuse only the writes that depend on the time | Not built. Any write does if its key has a deadline, and a script may name any key. It would have to be decided while applying, in every node alike, and `TRYAGAIN` must not come from there, since later writes of the pipeline have run. |
| Stop barriers too | Simpler, but every read would stop and every subscriber be closed. |
| Forgive a slow drift, say 200 parts in a million | Keys with long lives would break the promise. With writes that wait, unsynchronised clocks 50 parts apart take over 5 hours to close the log. |
| Anchor the upper end on the leader's beats | They are late by an unknown delay, so a right replica would agree with a slow one. |
| Blame a standstill on the replica that saw no time pass | That moves time forward on one machine's word. |

## Tests

`Time.TwoClocksThatDriftApartStampNothingWrongAndKeepLeases`, `Time.AWallClockThatWasWrongFromTheStartCostsNothingWhenTheLeaderDies`, and `log_clock_test.cc`, which now judges every barrier as well as every stamp.

## Cost

With a replica down and clocks that disagree, all writes wait or are refused, also those without deadlines.

## What cannot be decided

A replica is paused while the only other one stands still with its clocks, as when a host with two virtual machines sleeps and only one guest's clocks catch up. To every
running process that is the same history as a jump of the first one's clocks. Only refusing is right in both, and the case `consensus/machine-clock-jump-one-down` wants a write
3 s after a jump of an hour. So there is no complete fix, and what is left is where to draw the line.

It was at 4 s, and stamps lagged by 5 s after a pause of 5 s. It is now at 10 minutes: a shorter gap is a dispute, and writes get `TRYAGAIN` until the third replica returns or the wall
clock is put right. The wrong answer now takes an outage of 10 minutes, and the price is paid by a jump of 4 s to 10 minutes while a replica is down.
`Clocks.AStandstillDuringTheOnlyOthersPauseIsNotTakenForAJump` and `Clocks.KnownLimitAVeryLongStandstillDuringTheOthersPauseLooksLikeAJump` show the two sides.

### The error blamed the load

Those writes got "TRYAGAIN the cluster is overloaded", the nodes logged nothing, and `status` said that all was well if the clocks were under 2 s apart. A barrier now says so, in a field that older nodes ignore.
(At first a node inferred it from a closed log and a barrier whose ends were a second apart, but an entry that waits for a full disk does that too.) The error, its output and `status` name the cause
(`WrongClocks.AWriteThatTwoReplicasCannotTimeIsToldWhy`, `Time.AJumpThatNoThirdClockCanOutvote...`).

We looked again for a third opinion. A node that saw no gap agrees with the slower replica in both histories if it runs on that machine, and nothing tells whether two virtual machines share a host.
The faster replica's own history has a gap in both. So the writes stay refused.

### The nodes as the third opinion, tried

Nodes [now tell their clocks](long-standstill-passes-for-a-jump.md) after a gap of 10 minutes. We lowered that to 2 s. Writes then went on after a jump of a minute on real processes, and the open test passed.
But when a machine with one replica and every node stood still for 5 s beside a paused replica, writes were stamped 4,985 ms late, in 3 seeds of 3. One machine's clocks must do no such harm, so it was taken out again.
`Time.NorIsAShortOneOfAMachineThatHasEveryNodeToo` now holds that. Drift, which has no gap, was not helped at all.

## Wrong guess

A dead replica's last reading, carried on by the leader's clock, seemed a fair third opinion for 2 s. But if that clock is the slow one, it is only the leader's own opinion again:
stamps lagged by 205 ms.

**Since 0.7.0** no gap is taken for a jump, and [the nodes have no say](../no-guess-at-a-clock-jump.md).
