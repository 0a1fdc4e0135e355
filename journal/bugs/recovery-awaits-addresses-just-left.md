# A recovery waited for ever for addresses that a node had just left

Found by: the simulator, with seed 372. One of three nodes moved three times in quick succession. Then all replicas lost power, and another node's disk failed. The log never got a leader again.

**Cause.** A leader logs a move only once the node has checkpointed at its new address, and the former process is known to have ended. Until then each address is of the crew, which so had six members. A recovery must hear half of the crew with a copy, or all of it. Two had copies, and three addresses could never call.

**Fix.** When a node calls whose move has yet to be logged, the seats that its directory has left are no longer awaited. They still count toward the crew's size, and not toward the half that has copies. To count them as one member would be unsafe: they may be copies of one directory, which by themselves have let the log trim.

**Test.** `Crew.ARecoveryDoesNotAwaitTheAddressesThatANodeHasJustLeft`.

**What is left.** After such moves, a recovery may need every node where half would otherwise do.

**Since 0.7.0** moves and labels are gone, with their tests: [a new address is a new member](../a-new-address-is-a-new-member.md).
