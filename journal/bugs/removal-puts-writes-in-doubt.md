# Removing a node that still serves puts its writes in doubt

Found by: a tester of the tools (a model), on real processes. It is so on 0.5.0 too.

**How it showed.** The chart's hook ran `remove-node` before SIGTERM. Three such removals beside 16 writers gave 24 `INDOUBT`, 16 `LOADING` and 3 `CLUSTERDOWN`. With SIGTERM first there was no error.

**Cause.** The node learns of its removal only when its seat has ended, and drains after that. What it has sent to the log by then is dropped.

**The fix for the chart.** It now stops the node first. A preStop hook cannot: Kubernetes sends SIGTERM only when the hook has ended, and the hook dies with the container's first process. So the hook is gone, and the shell that starts a node stays that process. It passes SIGTERM on, waits, and removes the node if that was scaled away.

A node that hangs is removed after 50 s, inside the grace period of 120 s. The removal is tried three times, since by the code nodes that stop together count as running for 2 s; no run needed a second try. `member.sh leave` stays, since pods of the older chart call it in the new ConfigMap.

We scaled from seven nodes to two, and with a replica down to three and to two, once each. That took 2.3 s at most, and a client of a remaining node saw no error and waited 20 ms at most. No kubelet has run it.

**Cost.** The node is no longer process 1 of its container.

**What is left.** By hand, `remove-node` would have to ask the node to drain first. That takes two new messages, since a node must not stop for a removal that the leader then refuses. Answering the dropped writes with a refusal would need proof that the node has applied all up to its removal, and a mistake there doubles writes. Neither was built, so shortly before the release. No write is lost or doubled.

**Tests.** `test_pods_form_a_cluster_that_survives_new_addresses_and_scaling` scales down beside 16 writers, and got `INDOUBT` with the hook. `test_a_node_that_is_removed_answers_its_writes_first` is expected to fail.

**A fault of the chart's fix.** A tester (a model) scaled from five nodes to two while one of the two restarted. The three had stopped, so their removals were refused, and each gave up after 11 s. They stayed a majority, and writes stopped once the log was full.
A pod now goes on trying for most of its grace period. The chart's test has that step. Scaling to one node removes none, and the manual says to look.

## By hand, in 0.7.0

The leader now refuses a node that serves, with `--force` too. That needs no new message, and so covers nodes of 0.6.0. Asking the node from the command was weighed, but its peer port need not be open to the operator.

The last report of a node that was just killed also says that it serves, and "kill, then remove" must work. So the leader refuses only on a report that comes over 0.5 s after the request. It goes on at once if the last report says otherwise, or after 2 s of silence, which a new leader counts from its start.

**Cost.** Removing a node that has just ended takes up to 2 s. A paused node is silent, so it is removed, and its writes in flight are in doubt as in any long pause.

`member.sh leave` is gone, since only pods from before 0.6.0 called it.

**Tests.** `Story.ButNoneThatServes`, `OneThatHasJustDiedIsRemovedThoughItsLastWordSaysThatItServes`, and `test_a_node_is_removed_only_out_of_service_and_the_last_two_copies_are_kept`.
