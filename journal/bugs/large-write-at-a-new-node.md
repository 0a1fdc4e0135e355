# A node that was catching up rejected a large command for good

Found by: a review. A tester (a model) showed it on real processes.

**How it showed.** A new node gave `ERR request too large` to a command of 16 MB, which it took once it served. No library sends a command again after `ERR`.

**Cause.** The limit on a request follows the cluster's smallest node, and until a node has a copy it uses the lowest.

**Fix.** While the limit may yet rise, such a request gets `LOADING`.

**Test.** `test_a_node_that_does_not_know_the_clusters_limits_yet_rejects_no_command_for_them`.
