# A read error of 300 ms ended a replica

Found by: a tester of the replicas (a model), as `replicas/passing-read-error-stops-a-replica`.

**Cause.** One failed read made the replica open its log again at once, to find the damage. The disk still failed, and that was fatal.

**Fix.** A failed read is tried for a second first, so a short fault costs no election. An opening that fails is repeated every second. Meanwhile the replica takes no part in the log, and answers operators with the disk's error.
It must not answer them as an empty replica does, which `init` and `rebuild` may format.

**Cost.** A bad sector is repaired a second later.

**Test.** `Disks.AReplicaOutlivesOneThatFailsAllReadsForAWhile`.
