# Nodes on file systems smaller than `--disk` all ended together

Found by: a review.

**How it showed.** The cluster's capacity followed `--disk`, whose default is 10 GB. On equal, smaller file systems every node ran out of room at the same write, and again at each start.

**Fix.** A node registers the lesser of the flag and its file system's size, less the blocks kept for root, so writes get `OOM` first.

**Not taken.** Going by the free room. It changes with other programs' files, and one disk that is full for a while must not stop the whole cluster's writes. It still bounds only the node's own garbage.

**Cost.** A node whose data already fills over half of such a file system now makes the cluster full, or is refused as too small, where it had gone on while there was room.

**Test.** `test_a_file_system_that_is_smaller_than_the_flag_fills_with_oom`.
