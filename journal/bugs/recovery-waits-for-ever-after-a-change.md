# After a change of replicas, a power loss could leave the log without a leader for good

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

`Upheaval.BreaksNoPromise` and the older storm found these, each in about one seed of 1,000. Nothing was lost in any, but each needed an operator, and `status` misled.

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| The best log was on a replica that no node called, so it never heard half of them | Nodes learned of replicas only from one with a leader. Their `--log` was from before the change, or they had dropped a replica on a removal that the power loss undid | While no replica offers a way to a leader, a node learns from any of its own cluster | `Joining.AfterAPowerLossTheNodesFindAReplicaThatTheirListsLack` |
| A replica alone had stored its own removal. It had the best log, so it voted for nobody, and did not stand | It was removed within 10 s of being added, and was still being sent entries as a learner | A change of the list ends the learning | `Learner.OneThatIsRemovedJustAfterItWasAddedDoesNotHoldUpTheRecovery` |
| The only replica took its own disk for old | The one being added had stored an entry that it had not | A lone leader sends only what it has synced | `Learner.OneDoesNotGetAheadOfTheOnlyReplica` |
| Two of three replicas said that they had lost entries, though one had caught up | That one was shown as caught up one sync before its disk said so | `status` waits for that sync | `Disks.OneThatWasEmptyIsNotCalledCaughtUpBeforeItsDiskSaysSo` |

The first came with the rule that [half of the nodes are heard](former-set-takes-up-the-log.md); before it, the best log did not need them. In the last, only the report was wrong: the replica's vote is safe
before that sync, and so it does not wait for it.

**Not a fault.** A node that was out of touch while every replica that it knew was removed finds the cluster only with a new `--log`. The search restarts such nodes.

**Cost.** During an outage a node may again call a removed replica that a lagging one still names. It forgets it at the leader's next offer.
