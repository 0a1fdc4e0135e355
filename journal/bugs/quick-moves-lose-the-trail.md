# Quick moves left a phantom member, or kept a recovery waiting

Found by: a tester of the log (a model). A random search in simulation then found the orders of moves. No release had it.

**How it showed.** A node moved three times within seconds. In 11 of 300 trials an address without a disk stayed counted. In 3 of 300 others, the log had no leader after the replicas restarted.

**Cause.** A directory knows only where it last served, and the leader followed that chain back through the seats. A return to an earlier address replaced a link of the chain. Recovery followed it by rules of its own.

**Fix.** The leader writes the start of the chain into each `Join`, so no link is needed. `moves.h` has the one definition of which seats a directory has had.
A seat that it has left ends once it has checkpointed in the last, also if that is its first address again. The label alone would be simpler, but clones of a disk share it.

**Tests.** `Crew.NoSeriesOfQuickMovesLeavesAnAddressInIt` and `NoSeriesOfQuickMovesKeepsARecoveryWaiting`. Each passed 1,800 trials of six moves.

**Since 0.7.0** moves and labels are gone, with their tests: [a new address is a new member](../a-new-address-is-a-new-member.md).
