# A removed node came back by itself

## How it showed

The case `consensus/removed-node-stays-out`: a node was paused during `remove-node`. It woke and joined again.

## Cause

Only the entry says that the removal was an operator's. A node that missed it asked a replica, which saw no seat and said "dropped".

## Fix

The membership keeps the nonces of the last 1,024 removed starts, and answers those with "removed".

They are not in the stored base, whose format older replicas must read. A replica that has trimmed the entry *and* restarted or been sent a base says "dropped",
as before, and the node joins again as it would after a restart.

## Test

`Joining.ANodeThatMissedItsRemovalStops`, with and without a trim. The cost is 8 KB at most.
