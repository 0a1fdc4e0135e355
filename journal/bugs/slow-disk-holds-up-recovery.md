# One slow disk held up recovery, or stopped it for good

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

One replica's disk takes just under 3 s for each sync, so it does not count as hung, and the leader restarts. No write was acknowledged for up to 19 s. Tracing that found two worse cases:

- After every process has restarted, one disk that needs 400 ms for a sync often kept the log from recovering at all.
- A slow replica that had fallen behind under load held up the log until it had caught up, however long that took.

## Causes

1. **A candidate did not wait for a vote that was being synced.** It gave up after 150 ms, and doubled that up to 2 s. Each try was a new term, and one more write in the slow disk's queue.
2. **A recovery closed its list of voters after 300 ms,** and turned to the nodes. Restarted nodes are no witnesses, and the late vote was ignored. Every try went the same way.
3. **A restarted replica is trusted only once trusted ones have committed its admission,** and one of those was far behind. A recovery needs no trusted majority, but is held only when there is none.

## Fix

1. A voter answers with an `Opinion` while its vote is being synced, and a candidate's patience starts anew with each. Older candidates ignore it, and no message changed.
2. The list is closed early only if the nodes can make up for the missing voter.
3. A leader or candidate that has waited 6 s for a trusted replica steps down, and ignores that replica's pre-votes and opinions for 3 s. If it is the slow one itself, it ignores everyone's. The usual recovery then goes on without it. If the nodes cannot
   testify, the election follows as before. Six seconds are two syncs that do not count as hung, so only a backlog sets this off.

| option | verdict |
| --- | --- |
| A longer patience for candidates | Split votes would cost as long, and the terms still queue up. |
| A lower limit for a hung disk | Two slow disks would stop a log that can work. |
| Count a disk as hung when its oldest write has waited 3 s | Built, and worse. With syncs of 2 s an admission waits 4 s behind the leader's first entry. The replica fell silent, the leader stepped down, the replica was back before a recovery began, and so on in a circle. |
| The slow replica gives up its trust | It cannot know whether it is needed. |

## Tests

`Disks.WithOneThatAlmostHangsTheLogSoonOutlastsARestartOfAnother`, `Disks.ARecoveryThatNeedsASlowOnesVoteWaitsForIt` and `Disks.OneThatIsSlowAndFarBehindIsNotWaitedFor`.
The simulator now has a lasting slow disk. It showed that the first fix had missed a slow leader: `Disks.ALeaderWithABacklogOnItsOwnMakesWay`.

## Cost

If the replica that is far behind is needed after all, since a node is down too, reads stop for an election in every 6 s of its catching up. Before, only writes waited.
