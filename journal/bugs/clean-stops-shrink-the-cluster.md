# Clean stops left the only copies with a minority

Found by: a reading of this journal (by a model), where it stood as [accepted](../scaling-down-by-a-signal.md). A tester (a model) then showed it on the real system.

**How it showed.** Three nodes of five got `SIGTERM`, as for maintenance. The other two then lost their disks. No node served again, and 204 acknowledged keys were gone. With `SIGKILL` nothing was lost.

**Cause.** The leader removed nodes that were stopped and stayed away, and then trimmed on the rest.

**Fix.** That is deleted, with the message by which a node told of its stop. No timer can tell maintenance from scaling down.

**Cost.** Scaling down takes `remove-node`. A stop is quicker by a round trip.

**Test.** `test_stopped_nodes_count_until_they_are_removed`.
