# A replaced node vouched for a log that lacked its successor's write

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

The case `consensus/replaced-node-testifies`. All nodes hang, and one replica is down. A new process takes one node's address on an empty
directory and acknowledges a write. It dies with the leader, the second replica goes back to an old disk, and the hung nodes wake. They
testify for the old log, and the write is gone, though only one disk went back.

## Cause

There were two, and the issue's reading ("witnesses are keyed by address") was the lesser.

1. Testimony was filed by address. The first process could so stand in for the second, in a log that did know of the second.
2. In the case itself the recovered log has never heard of the second. A new member waits until a witness has seen its registration, but a
   new start *inherited* its address's admission. That is sound only if the earlier process is dead, for then its silence blocks any recovery.

## Fix

Witnesses are filed by address and nonce (`raft::NodeStart`). A start inherits the admission only if it holds the lock of the same directory as
the start before it. The top 24 bits of the nonce say which: a hash of the machine's id and the directory's inode and time of birth.

| how to know that the predecessor is dead | verdict |
| --- | --- |
| never assume it | A lone node could not restart while a replica is down, nor could all nodes together |
| its checkpoint is later than the last registration | Fails after a crash before the first checkpoint, and a copy passes |
| a random id in a file | A copied directory passes |
| **the identity of the directory itself** | Chosen. No file, no new field, and `cp` or `rsync` make a stranger |

A block-level clone of the machine, with its machine id, passed at first, and we listed that as beyond any fix. That was wrong. The *recovery* cannot tell, but the
clone need not have been admitted: it is another boot. The boot id is now part of the hash, so a node whose machine has restarted waits like a copy.

The seat's flag is derived from entries that exist already, so older replicas read the same log. It is not stored in the base, because a trimmed
registration has been seen.

A node that testifies now also leaves its parent. Answers bear no epoch, and with two processes at one replica's address an old leader can keep a quorum.

## Tests

`Addresses.AReplacedNodeIsNoWitnessForItsSuccessor` and `ANodeOnAnEmptyOrClonedDirectoryWaitsForAWitnessOrEveryReplica`, in
`src/log/replica/identity_test.cc`; for the real directory, `test_with_a_replica_down_the_only_node_restarts_but_a_copy_of_it_waits`
and `test_with_a_replica_down_a_clone_of_the_only_nodes_machine_waits`.

## Cost

While a replica is down *and* no other node runs, a node on a new, moved or copied directory, or on a machine that has restarted, waits. So does a node of an older release, and one
on its first start with this release.
