# The only node moved, and was never admitted

Found by: the simulator, in seed 7391111.

**How it showed.** A replica was removed, and the cluster's only node was killed before it had seen that. It started again on its directory at another address, and was not admitted, though every replica ran.

**Cause.** A start is admitted once a member has seen it, or every replica has stored it. A removed replica counts until a node has seen the removal, and it is sent nothing. A restart at the same address needs no admission, since it holds the lock that the member held. A move had the same evidence, and it was not used.

**Fix.** The leader admits a start that holds a member's lock, as it does one that has a member's farewell. That member has ended, and a later start testifies for it only in a log that has that start. So no log that lacks this one can find all its witnesses.
After a power loss the lock shows nothing, and [`recover`](../../docs/reference/regions.md#when-the-log-waits) is still needed.

A tester of this fix (a model) found that it [let in a volume's snapshot](snapshot-passes-for-its-volume.md), and that a node which moved again within 100 ms still waited. Starts in between are now passed over if they held the same lock.

**Tests.** In `LostZone`: `NorIfItMovesOnBeforeItHasBeenAdmitted`, and `NorDoesOneThatMovesToAnotherAddressOfItsMachine`, with a replica down in place of a removed one. `ButACloneAtAnotherAddressWaits` guards the other side, and passed before too.

**Since 0.7.0** moves and labels are gone, with their tests: [a new address is a new member](../a-new-address-is-a-new-member.md).
