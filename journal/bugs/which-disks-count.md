# Which disks count

## The problem

Six bugs of trimming and removal were found in one day, four of which lost all data. Trimming, drops, removal, the wait after a rebuild and recovery each counted nodes in a way of their own: seats, holders, addresses, or the crew.
And two guesses made the count smaller: that a stopped node is meant to go, and that a newcomer replaces whichever node is silent.

## The rule

`raft::Crew` is the one list, and all five use it. A node is on it from its first copy until an operator removes it. `MemberManager::checkpoints_on_distinct_disks` is the one way to count its copies.

How to know that two reports come from two disks:

| option | verdict |
| --- | --- |
| The directory's bits in the nonce | They change with each boot and machine. With 24 bits, two of 1,000 nodes share them in 3% of clusters |
| An id in each directory | A copy has the same one, and nodes of earlier releases have none |
| Count only recent reports | A node restarts in 50 ms. A timer is no evidence |
| **Each has seen the other join** | Chosen. A directory is locked by one process, so two that ran at once are on two. It needs no new message, and holds for nodes of any release |

Who takes the place of a node that does not return:

| option | verdict |
| --- | --- |
| Any newcomer, as before | Stop two of three, add two, stop the third: the log trims on two disks of five (`Crew.NewNodesDoNotTakeThePlacesOfSilentOnes`) |
| Nobody | Containers that keep their volumes and change their addresses would fill the log after four restarts |
| **Its own directory, at a new address** | Chosen. The directory has long said where it last served. That now goes into its `Join`, in a field of the description which every release overwrites |

The old seat ends once the directory has checkpointed at the new address, for that is when it rewrites its `origin`. Any sooner, and a power loss would leave a directory that counts for no member in a recovery.

A tester then showed that the address alone is [too little](old-directory-evicts-another-node.md), and that some moves [were missed](moves-leave-phantoms.md).

## Cost

- A node that is replaced by an empty one at another address counts until it is removed. Before, the newcomer took its place.
- So does the old address of a directory that moves while it or the leader runs 0.5.0 or earlier. `status` names them.
- After a node joins, trimming waits for the next reports of the others, up to 0.45 s.

## What is left

A copy of a stopped node's directory cannot be told from that directory, and takes its place until the original runs again.
After a rebuild the crew is the nodes that were in touch, since the order is to go on without the rest. Before, it was empty if a surviving log was kept (`Crew.TheNodesInTouchAtARebuildCountThoughALogIsKept`).

## The check

The simulator's check of trimming went by the log's own seats, so it shared the mistake, and it never dropped nodes from a cluster of five. It now goes by machines, each of which counts until an operator's removal.
Two new faults move nodes, and stop or kill most of them for long enough to be dropped.
They found a flaw in the first form of the rule: a node that moved twice within one review left its first address in the crew (`Crew.SoDoesOneThatStartsAgainBeforeItsMoveIsLogged`).

**Since 0.7.0** moves and labels are gone, with their tests: [a new address is a new member](../a-new-address-is-a-new-member.md).
