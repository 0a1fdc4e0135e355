# A replica that ran 0.4.0 at `recover` let in a node with given-up writes

Found by: a reading of this journal (by a model), and shown on the real system by a tester (a model).

**How it showed.** That replica was upgraded and led. A node of the lost zone joined, and strict reads there found all 1,000 given-up keys.

**Cause.** Each replica keeps its own list of orders, and 0.4.0 trims an ordered recovery without noting it.

**Fix.** `recover` refuses while a replica of 0.4.0 runs. That is not enough, since the absent replica may be the old one. So leader and followers also complete each other's lists, as far as their logs match.

**Cost.** In the middle of an upgrade from 0.4.0, the running replicas must be upgraded before an order.

**What was left.** A replica of 0.4.0 that returns after the order, which has [since been mended](older-replica-returns-after-the-order.md).

**Tests.** `GivenUp.AReplicaThatHasForgottenAnOrderLearnsItFromTheOthers` and `test_recover_refuses_beside_a_replica_that_would_forget_the_order`.

**Since 0.7.0** that release [no longer runs beside this one](../rolling-only-from-0.6.0.md), and what served only for that is gone, with its tests.
