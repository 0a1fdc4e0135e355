# A dropped node forgot where the replicas had moved

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

The case `consensus/dropped-node-after-move`: a node followed the log to three new replicas, was paused and dropped, and then called only the three old ones.

## Cause

To join again, the node made a new log client from its command line.

## Fix

The new client starts from the old one's list.

## Tests

`test_a_dropped_node_finds_the_log_where_it_has_moved`, in `tests/test_members.py`, and `Joining.ADroppedNodeFindsTheReplicasWhereTheyHaveMoved`. No cost.
