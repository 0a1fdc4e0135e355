# A node with a small disk joined, and all writes got `OOM`

Found by: an engineer (a model) who was mending a test of `--disk`, on the real system.

**How it showed.** A node with `--disk 40mb` joined a cluster that held 29 MB. It served, the capacity fell to 20 MB, and every node refused writes.

**Cause.** A node was refused only if its files took three quarters of its disk, but it lowers the capacity to half. Between the two, or with data that compresses, it was let in.

**Fix.** A node that would lower the capacity compares `stored_bytes` with its own, before it says that it counts, and also when a peer offers a copy. It ends with "--disk is too little" if the data is past the ceiling, a 16th over.
Going by the capacity itself would refuse the smallest members of a full cluster after a rebuild. A node that lowers nothing is never refused, nor is the first after a restore.

**Tests.** `SmallDiskJoins.*`. The two that expect a refusal fail without the fix. On the real system the node now ends, by either way of catching up, and writes go on.

**Cost.** A member can no longer be restarted with a disk that the data overfills, even to delete some: delete first.

**Left.**
- Data that is up to a 16th past the newcomer's capacity makes the cluster full, as it would be a few writes later anyway.
- After a restore of 32 MB onto disks of 64, 50 and 50 MB that started together, a tester (a model) saw none refused.
- Before behaviour 3 a disk counts as soon as its node joins.

## A refused node still counted for trimming

A node that applied the log from its start could report a checkpoint before it was refused. It then counted like any node that is down, so beside a single other node the log filled and writes stopped.

| option | why not, or why |
| --- | --- |
| Report no checkpoint until accepted | Not enough. Until the first trim every admitted node counts, checkpoint or not, and a service manager that restarts it keeps it from being dropped as absent. |
| A new state in its report, on which the leader drops it | The leader cannot tell a newcomer from a member that was restarted with a wrong flag, and one of 0.4.0 would ignore it. |
| **It removes itself before it ends** | It sends what `remove-node --force` sends, so the log needs no change. |

Only a newcomer does so: the cluster's limits count some nodes, and none at its address. A member that comes back too small keeps its seat, since its copy may be needed. If no leader answers
within 5 s it ends without, and tries again at its next start. `SmallDiskJoins.*` has both cases.
