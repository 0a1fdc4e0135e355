# Scaling down by a signal

This lost data, and [has been taken out](bugs/clean-stops-shrink-the-cluster.md) with its tests.

## The problem

An autoscaler takes seven nodes down to three by sending four of them `SIGTERM`. The log trims only once most nodes have checkpointed, so it filled, and all writes stopped until somebody ran `remove-node`.
That wait is [on purpose](bugs/absent-majority-goes-in-steps.md): four silent nodes may be only cut off, and then a minority of the disks would have the only copies. But a node that was told to stop is not merely silent. Somebody has decided it, and the node can say so.

It cannot say whether it will be back, since a restart begins with the same signal.

## When it leaves

| option | verdict |
| --- | --- |
| At once, as by `remove-node` | Every rolling restart would change the membership. While the last old node restarts, the new behaviour would come into force, and while the smallest does, the data could outgrow it. Stopping all nodes in turn would shrink the cluster to two |
| It leaves the crew at once, and keeps its seat | Needs nothing new in the log. But on its return it is a newcomer, and takes the place of one that has crashed. So a rolling restart would quietly write off the crashed nodes |
| Only when the log is full | Writes would be refused first. And until then the dead seats hold up every recovery, which needs each member as a witness |
| **After `--drop-absent-after-s`, or as soon as the log is half full for lack of it** | Chosen. In the second case only so many go that the running nodes are a majority |

The removal is that of `remove-node`, with its check that two running nodes have all that was trimmed. The time counts only while two nodes run, or after a long stop of all nodes the first two to return would remove the rest.

## Where the stop is remembered

| option | verdict |
| --- | --- |
| In the leader's memory | A change of leader within five minutes would bring the fault back |
| In the log | It needs an entry that 0.4.0 passes over, and one more file beside the base. And after a stop of the whole cluster, a partial start would pass for scaling down |
| **In every replica's memory** | Chosen. If the leader has not heard, the node counts as one that has failed, which is safe |

A stop takes one more round trip, or 0.7 s more while a replica hangs.

## What is left

- Nodes that are killed, or whose machines are switched off, still need `remove-node`. So does going down to one node.
- The leader may not know of a stop, if it has itself restarted within those five minutes.
- Stopping most nodes for maintenance makes the cluster smaller too. The promise about a minority of lost disks is then about the nodes that run.

## Tests

`Reach.StoppedNodesAreRemovedAsTheLogNeedsAndTheRestInTime` changes the leader after the stops, and the log is never full. `NodesThatAreAllStoppedAndReturnOneByOneStayMembers` and `NoStopLeavesTheDataWithOneNode` guard the limits.
`test_writes_go_on_after_scaling_from_seven_nodes_to_three_by_sigterm` uses real processes, and fails on the program from before.
