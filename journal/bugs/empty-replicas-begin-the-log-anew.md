# Empty replicas began the log anew

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** In one seed of `Upheaval.BreaksNoPromise`, two removed replicas that had been emptied led a log of one entry under the cluster's id, and nodes that listed them stopped as forked.
The same happens to present replicas if each is emptied in turn while there is no leader, or if two are emptied and the third has a disk from before the first node.
A new node then served an empty keyspace and acknowledged writes, and `rebuild` refused, since the log had a leader. By the code, a node with the real data that returned after that log
had been trimmed past its position would have been let in, and have replaced its copy.

**Cause.** A call from a peer forms an empty replica, which notes that it may have lost entries. So did every replica of a new cluster, and so the note was ignored while a log had no member.

**First fix, which was not enough.** Only the process that took the order from `init` could elect at once. Any other waited for a node to call, and one with data stopped it. An empty
node that called first let it go on. We took that for a limit, since "nothing that runs knows of the past". But each replica does know that it was not formed by `init`.

**Fix.** A new cluster's replicas no longer claim a loss, so the claim need not be ignored.

- The replica that takes the order from `init` is formatted without it. That is on its disk, so a crash before the first election does no harm.
- Only such a replica stands with a log that has no entry. So a replica that votes for one knows that there was nothing to lose, and stores that with its vote.
- A majority that claims a loss now stops a recovery whether or not the log has members. The one exception is a log that `rebuild` has just begun.
- `rebuild` refuses to go on from an empty log and an empty node.

| option | verdict |
| --- | --- |
| Keep the mark in memory, and run `init` again after a crash | `init` must refuse replicas that are not empty, and a power loss must need no operator |
| `init` formats every replica itself | It could fail half way, and it must change nothing when it refuses |
| Clear the claim only when a replica has caught up, as before | A power loss just after `init` then leaves a majority that claims a loss |

**Tests.** `FormerLog.EmptyReplicasThatFormedEachOtherDoNotBeginTheLogAnew` and the two after it. The last cuts the power after every step of `init`.

**Cost.** A cluster that has never had a node, and loses most replicas' disks, must be emptied and formed again. So must one whose first replica loses its disk during `init`.

**What is left.** Most replicas on disks from before the first node are a new cluster in every bit. That is the [earlier copy](former-set-takes-up-the-log.md) of a cluster with no nodes.
