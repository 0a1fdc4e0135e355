# A new address is a new member

## The problem

In 0.6.0 a directory that started at a new address [took its place in the crew along](bugs/which-disks-count.md). But a clone of a stopped node's whole disk is the same bytes as that disk on another machine.
So it took the stopped node's place: four disks counted as three, and the log could be trimmed on two of four. A test had shown that from the start, as a known fault.

Moves had also bred bugs of their own: [phantom members](bugs/moves-leave-phantoms.md), [a lost trail](bugs/quick-moves-lose-the-trail.md), [an eviction](bugs/old-directory-evicts-another-node.md), and three waits for ever.

## Options

| option | verdict |
| --- | --- |
| A better label | We had gone from the address to a random label, and then mixed in the inode and the time of birth. A clone of the disk has all of those. Nothing on a disk can tell |
| Wait until the old address is known to have ended | A stopped node has ended too, and may be started again |
| **Never take a place along** | Chosen. Only the operator knows whether the old disk still exists, and says so by `remove-node` |

We had rejected this before, since containers that change their addresses would fill the log. But the chart names each node by its pod's DNS name, and `up` refuses a layout other than its first, so neither ever changes a peer address.

## No directory counts twice

A moved directory now leaves two members in the crew, and has one disk. These rules keep it from speaking for both. None needs a label.

| where | rule |
| --- | --- |
| trimming | A report counts only if its node has seen all the others join. The last report from the old address is from before the new one joined |
| trimming, for a start that awaits admission | It counts only at the address where its directory last served. Before, it counted for that address from anywhere |
| a recovery's half of the nodes | A directory speaks for one member: its seat's, or else the one in its file `origin` |
| testimony | A start testifies only for itself. Before, it also did for earlier starts that had held its lock |
| admission | A farewell counts only at the address where it was said |

We first meant to delete `origin` too. But without it, a cluster whose machines all lose power and whose nodes return at new addresses gets no leader, and `remove-node` needs one. It is also what makes [two copies one word](bugs/one-directory-counts-twice.md).

## Beside 0.6.0

Nothing changes in how an entry is applied, so a move that 0.6.0 logged is replayed. A move that is pending when a newer replica takes the lead becomes a new member.
A new node's `Join` names no other address, so a leader of 0.6.0 sees no move in it.

The obvious encoding of a node that rejoins, the lowest bit alone, is what 0.6.0 takes for a stand-in. It would then tell a replaced process that it was only dropped. So such a `Join` also names its own address.

## Cost

- An address that was left is a dead node until it is removed. Once over half of the crew is such, the log fills, and after a power loss of the replicas it needs `rebuild`. So `status`, the alert `LockstepAbsentNodeStillCounts` and the moved node all name the address and the command.
- With a replica down, or one too small for the log, nodes that have all moved need `recover`, like any new members.
- The simulator now moves one node at a time, and removes the old address.

## Tests

`Crew.SoDoesACloneOfAStoppedNodesWholeDisk`, `TheAddressesThatNodesHaveLeftCountUntilTheyAreRemoved`, `ADirectoryCountsOnceHoweverManyAddressesItHasHad` and `NorTwiceWhileItWaitsToBeAdmittedAtAnotherMembersAddress`.
On real processes, `test_a_node_at_a_new_address_is_a_new_member`.
