# A removed node came back by itself

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

The case `consensus/removed-node-stays-out`: a node was paused during `remove-node`. It woke and joined again.

## Cause

Only the entry says that the removal was an operator's. A node that missed it asked a replica, which saw no seat and said "dropped".

## Fix

The membership keeps the nonces of the last 1,024 removed starts, and answers those with "removed".

At first they were in memory only, and a replica that had trimmed the entry and restarted forgot them. They cannot go into the stored base, since an upgrade may
be rolled back. So they have a file beside it, and travel with a base as an addition that older replicas are not sent.

## Test

`Joining.ANodeThatMissedItsRemovalStops`, and the same `ThoughTheReplicasHaveTrimmedItAndRestarted`. Once a node has been removed, each trim writes one more small file.
