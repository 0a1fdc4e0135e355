# Replicas that had lost power could not go back to 0.4.0

Found by: a tester (a model), as `leads/going-back-after-a-power-loss`.

**How it showed.** Upgraded replicas lost power under load, and were started as 0.4.0, which all nodes still ran. They took their sound logs for damaged, and only `rebuild` brought service back.

**Cause.** Since 0.5.0 several frames are in flight at once, so a crash can leave a whole frame after a torn one. To 0.4.0 that proves damage.

**Fix.** Frames overlap only once every seated node knows a later behaviour than that release's. From then on no member may go back to it.

**Cost.** During an upgrade from 0.4.0, a write can wait for the sync before it, as it did in that release.

**Tests.** `test_replicas_can_go_back_after_a_power_loss` and `Disks.FramesDoNotOverlapWhileAReplicaMayGoBackToTheReleaseOfAnOldNode`.

**Since 0.7.0** that release [no longer runs beside this one](../rolling-only-from-0.6.0.md), and what served only for that is gone, with its tests.
