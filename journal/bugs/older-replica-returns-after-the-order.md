# A replica of 0.4.0 that returned after `recover` let in a node with given-up writes

Found by: an engineer (a model), as what was left of [an earlier fix](older-replica-forgets-the-order.md). On real processes, that node did not stop once the log was trimmed.

**Cause.** 0.4.0 trims an ordered recovery without noting it. It does keep the list of orders that comes in a base.

**Fix.** A leader never sends such a replica the order's entry. It asks the nodes to checkpoint it, and then sends a base that ends with it.
Sending that base at once would leave a replica that has trimmed what the nodes have not saved. Shutting the replica out would cost a vote until its upgrade.

**Cost.** That replica retains nothing from before the order. If it is needed for a majority before [most nodes have checkpointed the order](older-replica-never-catches-up.md), the log waits until it is upgraded or another replica returns.

**Test.** `test_a_node_with_writes_that_recover_gave_up_is_refused_even_once_the_log_is_trimmed[True]`.

**Since 0.7.0** that release [no longer runs beside this one](../rolling-only-from-0.6.0.md), and what served only for that is gone, with its tests.
