# Removing a node that still serves puts its writes in doubt: still open

Found by: a tester of the tools (a model), on real processes. It is so on 0.5.0 too.

**How it showed.** The chart's hook runs `remove-node` before SIGTERM. Three such removals beside 16 writers gave 24 `INDOUBT`, 16 `LOADING` and 3 `CLUSTERDOWN`. With SIGTERM first there was no error.

**Cause.** The node learns of its removal only when its seat has ended, and drains after that. What it has sent to the log by then is dropped.

**What a fix needs.** `remove-node` would have to ask the node to drain before it is removed, which is a new message. The hook cannot simply stop the node first, since it ends with the node's container. Nothing was built: this was found shortly before the release, and no write is lost or doubled.

**Test.** `test_a_node_that_is_removed_answers_its_writes_first` is expected to fail.
