# `status` said that all was well while the cluster had little room

**Found by** a tester (a model). One node with `--disk 280mb` cut the capacity to a seventh, and in another cluster new `ONCE` ids got `OOM`. Neither showed, since `status` compared only all data with its limit.

**Fix.** The node that `status` asks also says whether new ids are refused, and names the member with the least disk or memory if that is under three quarters of the median. Both come from the replicated state, so they are the sizes that count, also of a member that is down.
Comparing with the largest would warn all through a rolling increase, and for good in a cluster that has one large node. Two metrics give the same to the alerts, which warn of the ids from 85%.

**Tests.** `test_status_names_a_small_node_until_it_is_larger` and `test_status_says_when_new_once_ids_are_refused`.
