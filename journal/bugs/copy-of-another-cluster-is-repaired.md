# A node "repaired" its old cluster's copy in the restored cluster

Found by: a tester of the copies (a model).

## How it showed

After a restore, a machine of the old cluster returned without one table and without its file `node`. It was let in, fetched what that table had held, and served all 300
keys that the restore had undone.

## Cause

A mark had a field for the cluster, but only unit tests filled it in, and 0 means "any". A node without `node` learned its cluster from its open copy, and a damaged one does not open.

## Fix

`Directory::examine` reads the cluster from the manifest before anything is opened, so the log refuses the node. If `node` and the store name different clusters, the node refuses itself.
From behaviour 5 on, marks carry the cluster, which also covers unfinished copies and the tools' snapshots. Setting it earlier would have made every catch-up between 0.5.0 and
0.6.0 a whole copy. An unfinished copy of which nothing tells the cluster is erased before the node joins.

## Tests

`ThreeNodes.AStoreTellsItsClusterEvenIfItIsUnfinished`.

## Cost

One more read of the manifest at a start. No format changes.
