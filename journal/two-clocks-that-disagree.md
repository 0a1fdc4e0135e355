# With one replica down and another's clock slow, keys expired late, and then early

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
| A jump is a gap that nobody else saw | After a gap of over 4 s in its own running, a replica takes the gap out if log time goes on as though under a quarter of it had passed. |
| A clock that starts behind its own log is wrong | The others set the time. |

Late answers could hide a slow leader, and the node's clock was the guard against that, but the node may be on the same machine. So a write now also waits for what the nearest majority's
clocks may show by then, which is their last reading plus the round trip.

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

With a replica down and clocks that disagree, all writes wait or are refused, also those without deadlines. A delay of over 120 ms from the leader to its nearest majority
now holds writes for the excess. When 400 ms of delay move from one direction to the other, the longest wait is 590 ms, and was 200.

## What cannot be decided

- A replica is paused for over 4 s while the only other one stands still with its clocks. That looks exactly like a jump of the first, after which the cluster must go on.
- A machine with the leader and a node stands still with its clocks, too briefly for an election or with the third replica down. The writes that waited there are stamped
  before any follower is heard. Only holding every write for a round would catch that, at twice the latency.

## Wrong guess

A dead replica's last reading, carried on by the leader's clock, seemed a fair third opinion for 2 s. But if that clock is the slow one, it is only the leader's own opinion again:
stamps lagged by 205 ms.
