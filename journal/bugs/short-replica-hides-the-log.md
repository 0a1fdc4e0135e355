# A replica that began late hid the older entries, or lost them

Found by: two testers (models), on the real system. It came with [an attempt to let an empty replica vote sooner](long-log-delays-a-replicas-vote.md), and was never released.

**How it showed.** One replica had been emptied, and had begun near the log's end.

- Every node's disk was lost, and two replicas had the whole log. Yet in 11 starts of 48 an empty node said that it needed a peer's data, and waited.
- A second replica was emptied while the third was down for 4 s, and later the third was. All three logs then held 1.5 MB of a `--retain` of 512, and a backup could not go on. If the short replica ran 0.5.0, none had to be down.

**Cause.** A node gave up when one replica had said "trimmed" twice, and took that for a full round. And a short leader passed its short log on, which nothing ever filled in again.

**Fix.** The first was mended by asking each replica. The second needs the older entries to be fetched afterwards, so the attempt was undone: an empty replica copies the leader's whole log again.

**Test.** `Disks.ReplicasThatAreEmptiedInTurnKeepTheWholeLog`.
