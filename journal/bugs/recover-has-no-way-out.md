# `recover` left no sound way out of a silent zone

Found by: a tester of the day's fixes (a model), on real processes. It came with [an earlier fix](recover-takes-silence-for-evidence.md), and was in no release.

**How it showed.** Zone a's nodes were dropped, and returned as zone b fell silent. `recover --yes` said "The cluster goes on", though nothing served. A second one advised `replica remove`.
With five replicas, the second removal waited for the nodes, and those for the removal. With three it reported failure and admitted the nodes. When b then woke beside a new disk in zone c, an acknowledged write was lost.

**Cause.** A zone that is powered off gives no evidence, and the operator had no way to state what they knew. The command took a leader for service.
And "every replica has stored it" went by the new set at once, while the members, which had not seen the removal, would still bear witness for the old one.

**Fix.** `recover --absent-ended` is that statement. The command lists the nodes that it takes to have ended and the risk, waits for a node to serve, and fails if none is admitted.
After a removal that no node is known to have seen, storage on every replica shows nothing, neither for admission nor for `remove-node`. While all nodes in touch wait, the removal of a silent replica is refused, as it could not finish.

**Turned down.** Undoing the earlier fix would hide the statement in `--yes`, which is safe beside a zone that is cut off in all other cases.
Admitting nobody until most nodes have checkpointed a change would keep out half of the nodes after a power cut, since a new epoch forgets what is trimmable.

**Cost.** One flag. The command takes up to 10 s longer if no node serves. A false statement can still lose writes, and [no rule can prevent that](recover-does-not-admit-dropped-nodes.md).

**Tests.** In `LostZone`: `ButNotWhileTheOthersMayOnlyHang`, `UnlessTheOperatorSaysThatTheyHaveEnded` and `TheRemovalOfAReplicaAdmitsNobodyUntilANodeHasSeenIt`.
