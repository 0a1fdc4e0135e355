# Losing the restored node during the first copy lost the writes since

Found by: a tester of the tools (a model), on the real system.

**How it showed.** The restored node started 3 s before two empty ones, and acknowledged writes while they copied. Its disk was then lost. The log had those writes and the backup had the rest, but nothing could join the two.

**Cause.** Each restore drew a random id, so the log refused a second one as a stranger's. And a log waits only 2 s for further nodes, since it cannot know whether any will come.

**Fix.** The id is a hash of the restored checkpoint, so the same restore can join again, and replays the log. Clusters still differ by the half that `init` draws. The manual now starts the empty nodes first, which holds all writes until half have the data.
Stopping writes again when empty nodes join was turned down: earlier writes would be as exposed, and a restored cluster of one node could not grow without an outage.

**What is left.** Once the log is trimmed, that node has the only copy, as in any cluster of one node.

**Test.** `test_the_same_restore_again_replaces_a_restored_node_that_nobody_had_copied`.
