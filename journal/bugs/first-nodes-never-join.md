# The first nodes never joined while a replica was down

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

The case `consensus/first-nodes-with-replica-down`: after `init`, one replica of three died, and three new nodes waited for good.

## Cause

A node is admitted once a member has seen its registration or every replica has stored it. There was no member.

## Fix

A log that has never admitted anybody admits what is committed. A recovery needs a witness that has joined, and any such witness has seen that first
admission, so the first members cannot be overlooked. "Has no member now" would be wrong: a node that was removed by force while it hung could testify for an old log.

## Test

`Joining.TheFirstNodesJoinWithAReplicaDown`. No cost.
