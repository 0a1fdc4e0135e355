# A replica that began late hid entries that the others had

Found by: a tester of upgrades (a model), on the real system. It came with [the head start of an empty replica](long-log-delays-a-replicas-vote.md), and was never released.

**How it showed.** One replica had been emptied, and later every node's disk was lost. Two replicas had the whole log. Yet in 11 starts of 48 an empty node said that it needed a peer's data, and waited. While the short replica led, `status` gave its start as the log's.

**Cause.** A reader gave up when one replica had said "trimmed" twice, and took that for a full round. But it chooses the first from those nearby and the next from all, so both could be the same.

**Fix.** The round begins after the first answer. `status` and `recover` go by the longest log among the leader and its followers, as a backup already did.

**Limit.** A replica that does not answer in its turn is still passed over.

**Test.** `Disks.TheOlderEntriesAreFoundBesideOneThatBeganLate`.
