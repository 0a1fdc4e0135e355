# `helm upgrade` could take down a majority of the replicas

Found by: a review (a model), by reading the StatefulSet controller.

**How it showed.** We ran the API server and controllers of Kubernetes 1.34, with a script that reports pods as ready. With replica 0 not ready, an upgrade deleted replica 2 at once, and a node in the same second.

**Cause.** After a stop of all, no member is ready until the others run, so the StatefulSets need the policy `Parallel`. Under it the controller waits only for pods with higher numbers.
A disruption budget limits evictions, and the controller deletes. Nothing orders two StatefulSets, though the manual wants replicas first.

**Fix.** The StatefulSets replace a pod only when it is deleted. A Job evicts the old ones: replicas first, and each only when all others of its kind have been ready for 10 s.
An eviction keeps within the budget, so a drain at the same moment is safe too. An old pod that does not run is deleted at once, so an upgrade can undo a bad one.

| also weighed | why not |
| --- | --- |
| A hook that refuses the upgrade unless all are well | It misses a fault during the upgrade, and refuses the upgrade that would mend one |
| A `preStop` hook that waits for the others | The grace period ends the wait, and it would hold up a stop of all |
| `maxUnavailable` | It is behind a feature gate |

**Wrong guess.** `rollingUpdate: null` should have cleared the default that the API server had filled in under the old chart. It does so in a patch, but not in Helm 4's server-side apply,
which fails and restarts nothing. That one upgrade needs `--server-side=false`.

**Cost.** `helm install` and `helm upgrade` now always wait. `kubectl rollout` no longer works. The Job's account may list, evict and delete the namespace's pods.

**Tests.** `test_an_upgrade_restarts_no_member_while_a_replica_is_down_and_then_one_at_a_time` and `test_an_upgrade_begins_with_the_members_that_it_may_cure`.
