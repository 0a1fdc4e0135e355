# Between regions, a new leader cut off the nodes that it had fed

Found by: a tester (a model), on the real system.

**How it showed.** With every member 150 ms from every replica, three runs of `replica lead` gave 114 `CLUSTERDOWN` and one `INDOUBT`. Three changes of the secret gave 4 and one.

**Cause.** A leader feeds fewer nodes than a follower, and closed the connections of the excess. Each then dialled the lobby and a parent in turn, just after its lease had already run down through the handover.
That a change of the secret failed for the same reason is inferred: its test passes with this fix alone.

**Fix.** The leader asks them to move, as a stopping replica does, and serves them for 3 s more. Nodes of older releases are closed as before.

**A second fault.** The leader took writes again 500 ms after it began a handover. From 0.3 s between zones, that was before the successor's request for votes came back, so the successor lacked an entry and lost.
In simulation at 350 ms, six orders took up to 46 terms. The 500 ms now begin again when the successor is told, and the same run takes 11. A handover that fails holds writes for up to a round trip longer.

**Tests.** `Zones.FarNodesAreServedWhileTheyMoveAwayFromANewLeader` and `AVeryFarSuccessorWinsAtItsFirstTry`. On real processes, `test_the_lead_moves_unnoticed` and `test_the_secret_changes_unnoticed`.

## What is left

A change of leader takes a write about eight round trips, and a lease is 1.85 s. With a secret, six clean restarts gave 16 errors at 0.2 s between zones, and 288 at 0.25 s.
`Zones.KnownFaultFurtherApartTheLeadersRestartCutsNodesOff` shows it. At 0.3 s, three changes of the secret gave 699 `CLUSTERDOWN` and 14 `INDOUBT` (`test_it_does_so_further_apart_too`, one run).
Two more changes were built and taken out. The times are means of four seeds, summed over three nodes and six faults.

| tried | result | why it went |
| --- | --- | --- |
| Each replica keeps a spare connection to every other, so that it need not dial a new leader | At 150 ms, the slowest write took 1.12 s, not 1.28. At 250 ms, restarts cut nodes off for 2.2 s, not 5.7. At 200 ms nothing was gained | Errors remain from the same distance on, and a stale spare would delay a failover |
| A node that loses its parent dials it again at once, beside the lobby | At 250 ms, resets of all connections cut nodes off for 0.2 s, not 2.0. At 300 ms nothing was gained | If the parent's machine is going down, the node waits for it in place of another |
