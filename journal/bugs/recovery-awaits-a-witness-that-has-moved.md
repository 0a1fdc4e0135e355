# A recovery waited for a witness at an address that it had left

Found by: a review (by a model). It was then shown in simulation.

**How it showed.** With a replica down, a node moved, and another replica restarted before the node's next checkpoint. There was no leader.

**Cause.** The old seat lasts until that checkpoint, and every seat must testify.

**Fix.** A witness that has seen its own `Join` also answers for earlier starts that held the lock of its directory. They had ended by then, so it has seen all that they had. A restart at one address rests on the same.
Ending the old seat at once would leave a directory that counts for nobody after a power loss.

**What is left.** On another machine the node may be a clone, so the old seat is awaited until it has ended, like that of [any lost node](../exclusion-of-a-lost-replica.md#the-waits-that-are-left).

**Test.** `Crew.ARecoveryNeedsNoWitnessAtAnAddressThatItsDirectoryHasLeft`.

**Since 0.7.0** moves and labels are gone, with their tests: [a new address is a new member](../a-new-address-is-a-new-member.md).
