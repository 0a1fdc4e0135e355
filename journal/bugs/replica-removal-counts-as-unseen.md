# A replica's removal that had long finished counted as unseen

Found by: a tester (a model) of [the fix](recover-has-no-way-out.md) that caused it. It was in no release.

**How it showed.** A zone was dropped, and its replica replaced. The other nodes then died, two replicas restarted, and the first zone's nodes returned. They were not admitted until `recover`, though every replica ran.
If the log had been trimmed past them, `status` and `recover` said that they were catching up, which they could not.

**Cause.** That a node had seen the removal was known only from positions that a new epoch forgets.

**Fix.** `Admit` already says that no recovery can go on without the entries up to a position, and every release reads it. The leader now logs one when a node has seen a change of replicas or an order.
`status` and `recover` say when no running node reaches the log's start, and `status` then does not advise removing the nodes that have the data.

**Cost.** One more entry for each change.

**Tests.** In `LostZone`: `AFinishedRemovalOfAReplicaKeepsNobodyOutAfterARecovery` and `StatusSaysThatOnlyAbsentNodesHaveWhatWasTrimmed`.
