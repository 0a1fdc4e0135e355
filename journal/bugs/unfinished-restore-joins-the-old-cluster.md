# The directory of an interrupted restore joined the old cluster

Found by: a tester of backups (a model).

## How it showed

A `restore --skip` into a stopped node's directory was killed, and the node was started. It joined the running cluster, and its strict reads had 101 gold where the others had 1.

## Cause

The replay's checkpoints keep the old cluster's id and bookmark, and the new id comes last. So the store passed for a true copy, and without `node` even for a chosen one.

## Fix

A restore first makes the file `store/restoring`, and removes it once the store has its new id. A node and `inspect` refuse a directory that has it.
Writing `node` first, with the new id, would have given a misleading error about clusters. What an older restore left is doubted, as it has no `node`.

## Tests

`test_a_node_refuses_what_a_restore_left_unfinished`.

## Cost

None to speak of.
