# A node of an older release leaves its old address counted when it moves

Found by: an engineer (a model), as a cost of [the rule for which disks count](which-disks-count.md#cost).

**How it shows.** A node of 0.5.0 or earlier restarts at a new address. Three nodes then count as four, and after enough such moves the log cannot trim. `status` names the address, and `remove-node` ends it.

**Cause.** Its `Join` does not say where its directory comes from, and that program cannot be changed.

| weighed | why not |
| --- | --- |
| Let any newcomer take a silent node's place, as 0.5.0 did | That is the loss which the rule mended (`Crew.NewNodesDoNotTakeThePlacesOfSilentOnes`) |
| Go by the origin in its `Hello` | It has no label, so a copy, or [a directory that once had that address](old-directory-evicts-another-node.md), would take a stopped node's place |

Both trade a wait for a disk too few, so neither was built.

**Test.** `Crew.KnownFaultANodeOfAnOlderReleaseLeavesItsFormerAddressInIt`.

**Since 0.7.0** moves and labels are gone, with their tests: [a new address is a new member](../a-new-address-is-a-new-member.md).
