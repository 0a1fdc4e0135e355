# `recover` took a node's silence for evidence

Found by: a review (by a model). Both faults were then shown in simulation.

**How it showed.** A running node that called no replica within 3 s was overlooked, and the order gave up its writes.
And the order admitted dropped nodes while the absent ones only hung. Those later bore witness for an emptied replica and their own, and nodes applied different entries at one position.

**Cause.** The command knew nothing of absent nodes but their silence.

**Fix.** It calls each itself. One that answers says how far it has come, and blocks the order only if it is ahead. That meets [the earlier objection](recover-overlooks-a-running-node.md) to dialling them.
A refused call shows that a member has ended. The leader admits waiting nodes only once it knows of one such member, since a log that lacks them needs every member as a witness.
A member that has restarted or moved counts too, by the operator's word that it is on its own directory.

To refuse every order beside a hung node was turned down: a zone that is cut off is what the order is for, and it loses nothing if the operator's word about the directories is true.

**Cost.** If only dropped nodes are left, and the other zone's machines do not answer at all, it takes [`--absent-ended`](recover-has-no-way-out.md). An order to a leader can take 2.4 s longer.

**What is left.** A node that neither a replica nor the command can reach is still unknown, and one of an older release does not say how far it has come.
[Firewalls and forced removals](recover-after-a-forced-removal.md) were taken up later.

**Tests.** `GivenUp.NorIfItCallsNoReplicaButAnswersTheCommand` and `LostZone.ButNotWhileTheOthersMayOnlyHang`.
