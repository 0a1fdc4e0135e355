# Empty replicas began the log anew

**How it showed.** In one seed of `Upheaval.BreaksNoPromise`, two removed replicas that had been emptied led a log of one entry under the cluster's id, and nodes that listed them stopped as forked.
The same happens to present replicas if each is emptied in turn while there is no leader, and `rebuild` then refuses, since the log has a leader.

**Cause.** A call from a peer forms an empty replica. A whole set of those looked just like a cluster after `init`, which elects without waiting for a node.

**Fix.** Only the process that took the order from `init` may do so. Any other waits for a node to call, and one with data stops it.

**Test.** `FormerLog.EmptyReplicasThatFormedEachOtherDoNotBeginTheLogAnew`.

**Cost.** If that process dies before the first election, the cluster has no leader until its first node starts.

**What is left.** An empty node that calls first still lets such a set begin. Every replica has then lost its disk, and nothing that runs knows of the past.
