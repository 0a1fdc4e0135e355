# Between regions, a replica's clean restart gave clients errors

Found by: a tester of the replicas (a model), as `replicas/restart-of-a-far-replica-gives-errors`.

**How it showed.** With three zones 150 ms apart, six restarts gave 144 `CLUSTERDOWN` and 4 `INDOUBT`.

**Causes.** A new connection takes up to four round trips, and several were made in turn while nothing was served.

- A stopping replica dismissed its nodes at once. Each then dialled the lobby, and after that a parent.
- That second dial had the patience of the node's last one, within its own zone, so its first try was cut short.
- Followers had no links to each other, so the successor dialled for its votes. It also had only a near election's patience.
- The node called itself cut off after 1.2 s, which is a failover's time within a region.

**Fix.** A replica asks its nodes to move, and serves them until they have. A dial gets twice the time that the lobby's took. Followers keep their links open, and a successor is patient.
A node allows up to half a second more, by how long its barriers take. The case then gave 1,536 replies and no error.

Telling the nodes that their parent is stranded would have needed no new word. But they pass that on at once, and a whole tree would have moved.

**Cost.** A stop takes a tenth of a second longer within a region, and up to 5 s if all replicas are stopped together under running nodes. Between regions, a node that is cut off refuses writes up to half a second later.

**What is left.** The test was first written with 200 ms, where some writes took up to 2.1 s. That was before the successor got its patience, and it was not tried again: from that distance a leader also makes way by itself.
A follower still dials the new leader after the handover, to pass writes on. [Later measurements](new-leader-drops-far-nodes.md#what-is-left) have the numbers.

**Tests.** `test_replicas_restart_unnoticed`, which only `make open-bugs` runs, and `Zones.FarReplicasRestartWithoutCuttingOffANode`, at 180 ms.
