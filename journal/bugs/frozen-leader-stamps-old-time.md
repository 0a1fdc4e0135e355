# A leader that stood still with its node stamped writes with the old time

The round now remains only for writes that [no follower has added its reading to](../the-followers-reading.md).

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

A virtual machine with the leader and a node is frozen with its clocks, too briefly for an election or with the third replica down. Writes wait in the node's sockets.
When it runs again they are stamped before any follower is heard, and their keys expire early by the standstill. In simulation a freeze of 900 ms gave a stamp 900 ms old.

## Cause

A write waited for the followers only if some clock gave reason to doubt: the node's, the leader's, or a follower's last reading. The first two were the same clock, and the
third is aged by it. A machine that stood still has no sign of it, so no rule on what the leader already knows can work.

## Fix

Every write waits until a majority has answered a round that began after it arrived. That deleted all the rules for when to doubt.

To keep it cheap, the leader seals a batch at the moment when it used to append it, and asks one round for the batch. A follower answers without its disk. A round's start is
strictly later than the last one's, so that an answer to an earlier round cannot pass for it on a clock that stands still.

| option | verdict |
| --- | --- |
| Followers judge the stamp before they acknowledge | Free when all is well, but the entry is in the leader's log by then. The leader cannot take it back, since the replica that is down may have stored and committed it, so a follower with a fast clock would stop the log. Followers of 0.3.0 would judge nothing. |
| Hold only writes that depend on the time | Any write does if its key has a deadline, and the standstill has no bound. Only applying can tell. |
| Read the followers' sockets first, after any gap | There is no gap to see, and their words may be delayed. |
| Send writes through a follower, which adds its clock | One hop more, not two. But it is a majority only of three, and every stall of that follower would hold its nodes' writes. |
| Ask a round for each arrival | Simplest, but rounds would follow each other without a pause under load. |
| **One round for each batch** | Taken. |

**A second cause** showed when one seed of the new test still lagged by 189 ms. The leader kept a follower's latest clock reading apart from the round that it had last answered. A follower has two connections to the
leader, and an old pre-vote that arrived after the answer passed for that answer's reading. The reading is now kept with the answer: `LogClock.AnOldMessageFromAnotherConnectionDoesNotPassForAnAnswer`.
We first blamed the test, for judging the entry of an election.

## Tests

`Time.AWriteThatWaitedWhileTheLeadersMachineStoodStillIsStampedOnTime`, and `Clocks.WritesThatWaitedWhileTheLeaderStoodStillAreStampedOnTime`.

## Cost

One round trip between the leader and its nearest majority for each write: five hops, not three. Replicas in zones 30 ms apart answer in 95 ms, not 65. When 400 ms of delay move from the questions
to the answers, one round takes 800 ms, and so does the longest wait. The tests that count hops were changed by exactly that round.

`log_bench` over loopback, with the replicas on a RAM disk and three cores of a busy machine; two runs of 3 s each, taking turns:

| work | before | after |
| --- | --- | --- |
| one write at a time, p50 | 0.19 and 0.22 ms | 0.24 and 0.27 ms |
| 12 clients, 50,000 a second, p50 | 1.9 and 2.0 ms | 2.5 and 2.6 ms |
| pipelined, millions a second | 1.83 and 2.13 | 1.81 and 2.12 |

## What is left

The frozen node's [own plain reads](frozen-node-gives-stale-reads.md).
