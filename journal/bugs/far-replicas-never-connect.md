# Replicas far apart never connected

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** With TLS, replicas more than 250 ms apart never heard each other. In simulation, which has no TLS, one that was 600 ms away never caught up. `init` gave up on a replica that
was far from the operator while another was near, and `status` called it unreachable.

**Cause.** As for [far nodes](far-node-never-serves.md): a limit that suits an open connection was applied to a new one, whose first answer takes four round trips.

| where | limit | now |
| --- | --- | --- |
| consensus messages | 1 s | 2.4 s for a new connection |
| a follower's way to the leader, for its nodes | 1.5 s | 2.5 s |
| a recovery's votes | 300 ms | [as long as they are needed](slow-disk-holds-up-recovery.md) |
| an admin command's survey, once any replica has answered | 0.7 s | it asks again, for 2.4 s, unless the others miss that replica too |
| `status` asking a node for its room | 0.7 s | and as long again as the slowest replica took |

**Why not always 2.4 s for a survey.** Every `status`, and every step of an admin command, would take that long beside one dead machine. The time to connect does not tell far from
paused either, behind a proxy. So the leader now says whom it hears; a replica without a leader already said whom it awaits.

**Cost.** A replica whose machine was off is dialled afresh after 2.4 s, not 1; the kernel repeats its own attempt after 1 s.

**What is left.** A leader must hear a majority within 600 ms, and a write takes two such round trips and the node's own. The promised answer within 2 s leaves no room for more.

**Tests.** `Reach.AFarReplicaCatchesUpAndHasAWayToTheLeader`, `Reach.ReplicasThatAreAllFarApartFormAClusterAndFailOver` and `Reach.AnOperatorHearsAFarReplicaAndDoesNotWaitLongForASilentOne`.
