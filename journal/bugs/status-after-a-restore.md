# After a restore, `status` gave the advice for lost nodes

Found by: a system test, `test_status_asks_for_the_node_with_the_restored_data`. It was never released.

**How it showed.** A restored log whose only node was empty said "If all such disks are lost, restore a backup", and no longer asked for the node with the restored data.

**Cause.** The new message for a log whose trimmed writes no running node has is also true there, and was tried first.

**Fix.** The message for a restore or a rebuild comes first.
