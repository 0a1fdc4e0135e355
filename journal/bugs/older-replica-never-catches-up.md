# A replica of 0.4.0 that missed a `recover` could never make a majority

Found by: a tester of the day's fixes (a model), on real processes. It came with [an earlier fix](older-replica-returns-after-the-order.md), and was in no release.

**How it showed.** Long after a `recover`, the leader died and that replica returned. Two replicas and all nodes ran, and nothing served.

**Cause.** It is sent the order only in a base, once the log is trimmable that far. A new epoch forgets what is trimmable, and a leader finds it again only after its first commit, which needed that replica.

**Fix.** Until that commit, the leader goes by the checkpoints that the waiting nodes report, with the same quorum. It uses them for this base alone, and trims nothing.

**With half of the nodes away** it still waited. Half of the crew is no minority, and the rest of the quorum only serves to remember changes of replicas. So half is now enough, unless such a change is pending (`test_an_older_replica_catches_up_beside_half_of_the_nodes`).

**What is left.** With over half away, the replica still waits, and `status` says to upgrade it. To send the base sooner would leave a replica without entries that the nodes of a later recovery may need.

**Test.** `test_a_replica_of_0_4_0_that_missed_an_order_can_make_a_majority`.

**Since 0.7.0** that release [no longer runs beside this one](../rolling-only-from-0.6.0.md), and what served only for that is gone, with its tests.
