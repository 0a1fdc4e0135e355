# Vouching could end in the middle of an inquiry

**Found by** a tester (a model), who read [the fix for sentinels beside a large job](sentinels-wait-behind-a-long-write.md). It was never released.

**Cause.** `Inquiry::locate` asked twice whether all nodes are held up, and that goes by the clock. After a yes and then a no, it read a position that only the way through the log sets. In our test it then named a dead node.

**Fix.** It asks once.

**Test.** `Locator.NoDeadNodeIsNamedIfVouchingEndsAmidAnInquiry`.
