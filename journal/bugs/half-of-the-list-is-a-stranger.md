# Half of a list was enough to join another cluster

Found by: a reading of this journal (by a model), where it stood as [left over](stray-address-joins-another-cluster.md). A tester (a model) showed it on the real system.

**How it showed.** `--log` named three replicas that were down, and three of another cluster. A new node served that cluster's data, and `backup` saved it and exited with 0.

**Cause.** Exactly half was enough if no other cluster answered. That took a silence for evidence.

**Fix.** It takes over half. A silent address still counts for a cluster that names it, so replicas that are down cost nothing.
That alone broke two system tests, which move every replica and keep the old ones in their list. So exactly half is still enough if the cluster names the other half as former replicas, from its log or its own `--log`.
At first only a leader named them, and a tester (a model) found that `status` disowned a cluster without one, and that `recover` made no such check at all.

**Cost.** Once the cluster has forgotten them, such a list must be corrected before a new node or a command can use it. The message gives the right one.

**Test.** `Addresses.NorDoTheyBelieveAStrangerThatIsHalfOfIt`.
