# The bench failed its own operations for want of connections

Found by: an engineer (a model) who was tracing the failed operations of runs that kept up.

**How it showed.** With `--one-of 12` and multiplexed clients, hundreds of operations failed with no fault, and the report gave no cause.

**Cause.** The node that stands for eleven had the 16 connections for `WATCH` of one. A watched trade keeps its connection for a round of the log, so trades queued in the generator until it dropped them.

**Fix.** That node gets the connections of all that it stands for. The report counts failures by their cause.

**Tests.** `test_a_node_that_stands_for_many_has_their_connections_for_watches` and `test_failures_are_counted_by_their_error`.
