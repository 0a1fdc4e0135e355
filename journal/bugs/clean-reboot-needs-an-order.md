# With a replica down, a reboot of all nodes needed an operator

Found by: an engineer (a model), as the cost of [an earlier fix](replaced-node-testifies.md).

**How it showed.** While a replica was down, the only node was stopped and its machine rebooted. It then waited to be admitted.

**Cause.** After a reboot it looks like a clone of its machine, whose original may only hang and later bear witness.

**Fix.** A node that stops cleanly ceases to testify, and then writes its start's nonce into the file `farewell`. That stays true in any copy. The leader admits a start that shows the farewell of the very start whose seat it took.

To carry the directory's id over the reboot would have needed no message. But a clone would then also pass after the original had run again.

**What is left.** After a power cut nothing was written, and a dropped node's witnesses are the other nodes. Those wait, as [no rule can tell them](recover-after-a-forced-removal.md) from the unsafe case.
So do replicas that were all down for 7 s, [for half of the nodes](former-set-takes-up-the-log.md#no-rule-without-it).

A tester of the log (a model) found that the farewell admitted no node that returned at a new address. It does now (`LostZone.NorAtANewAddress`), unless another start has come from that directory since, which could testify for the member (`ButOnlyOneOfTwoCopiesWithThatFarewellGetsIn`).
So a node that was stopped once more in the tenth of a second in which it waits to be admitted, and rebooted again, still needs `recover` (`KnownFaultItDoesAfterASecondRebootWhileItWaitsToBeAdmitted`). The leader would have to follow the directory's trail through seats that never served. No model covers that, and it was not tried.

**Tests.** In `LostZone`: `ANodeThatWasStoppedCleanlyNeedsNoOrderAfterAReboot` and the two after it. On real processes, `test_with_a_replica_down_the_only_node_serves_after_a_clean_reboot`.
