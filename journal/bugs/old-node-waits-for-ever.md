# A node of 0.4.0 that missed the upgrade waited for ever

Found by: a tester of restores and upgrades (a model).

**Cause.** It refuses a newer behaviour only when it applies the switch, or opens a whole copy. If the log is trimmed past the switch, it asks for a copy in a way that donors no longer answer.

**Fix.** While it is joining, 0.4.0 ends with the replicas' words if they refuse its connection. Only nodes know which behaviour is in force, so those that see such a member tell the replicas.
The leader drops it, and as it joins again it is refused and told to upgrade. Its directory is left as it was. Beside older replicas, `status` names it.

| also weighed | why not |
| --- | --- |
| Offer it a checkpoint that it cannot decode | It would stop only after replacing its whole copy |
| Dismiss it | Its dismissals have fixed texts, none of which fits |
| Replicas infer the switch from the members' versions | A lone node that crashed just after its upgrade could never go back |

**Tests.** In `test_upgrade.py`: `test_an_old_node_says_that_it_must_be_upgraded` and the two after it.

**Since 0.7.0** that release [no longer runs beside this one](../rolling-only-from-0.6.0.md), and what served only for that is gone, with its tests.
