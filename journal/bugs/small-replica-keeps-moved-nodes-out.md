# A small replica kept out rebooted nodes that had also moved

Found by: a tester of the log (a model), by reading. It was then shown in simulation.

**Cause.** [The earlier fix](small-replica-keeps-nodes-out.md) counted a waiting node's checkpoint only at the address where it had served.

**Fix.** It counts for the member whose directory it has, once.

**Test.** `Disks.ASmallOneThatIsBehindDoesNotKeepRebootedNodesOut`, now also with moves.

**Since 0.7.0** moves and labels are gone, with their tests: [a new address is a new member](../a-new-address-is-a-new-member.md).
