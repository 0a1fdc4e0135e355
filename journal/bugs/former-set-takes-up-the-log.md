# Removed replicas took up the log again

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

A cluster had moved to three new replicas, and the first three ran again on early disks.

- The cases `rare/running-nodes-ignore-former-set` and `former-set-takes-no-write`: after a stall of one second, running nodes went over to
  them, gave stale strict reads and acknowledged writes there.
- The case `rare/former-set-stops-no-node`: healthy nodes were told that they were forked, and exited.
- The case `admitted/former-set-on-old-disks`: a node that had missed the move served the old data.

## Cause

Four things had to go wrong, and did. Sound-looking replicas waited only 700 ms for nodes. A node never forgot a replica. A replica offered a place to
a node whose last entry it lacked, if the terms allowed; and the former set's recovery drew the same epoch as the real log's had. And a node believed any
one replica.

## Fix

- A recovery without witnesses always hears half of the member nodes: the complete rule that [recovery.md](../recovery.md) had set aside.
- A node forgets a replica once the log has removed it. An address that the log never named stays, as it may be an alias.
- A replica gives a member neither a place nor entries nor a verdict unless it holds the member's last entry, or is in a later term.
- A node takes an offer only from a log that has its registration, and no barrier that is short of what it had seen when it asked.
- "Forked" ends a node only when a majority of the replicas that it knows say so, and none offers a way to a leader.

The complete rule uncovered a split vote. A replica that is outranked deferred for 700 ms from the start of its pre-vote. By the time that the
awaited node called, that was long over for all, so all stood at once and lost 1 to 2 s. The deference now runs from when a recovery becomes possible.

It also stopped a cluster whose nodes all came back at new addresses, as containers may. A copy at an unknown address now counts if it has come
past the log's last removal, so that it cannot be a former member's (`Joining.AfterAPowerLossTheNodesMayReturnAtNewAddresses`).

## The rule against two cases that had to go on holding

The cases `losses/trim-while-growing` and `trim-after-rebuild` kill everything, and then need three intact replicas to serve with one node of three. The case
`admitted/former-set-on-old-disks` needs three replicas on old disks *not* to. Nothing on those disks can differ, so the complete rule broke the first two.

| how to tell them apart | verdict |
| --- | --- |
| wait longer, then go on | Only moves the loss |
| inode and time of birth of the files | Misses a snapshot of the volume, the commonest old disk |
| the same, with the boot and the mount | Misses a rollback while mounted, and mount ids are reused |
| **a note outside the disk, in memory that outlasts the process** | Chosen (`replica/memento.h`) |

A trusted replica writes the stamp that it has stored into a mapped file in `/dev/shm`, before it tells anyone. If every replica's log reaches its note, no disk has
gone back, and plain Raft is safe. A missing note only means the complete rule.

### No rule without it

We wanted the note gone, since state outside the directory breeds bugs. Take any rule that sees only the directories, the messages and the clocks, and two runs.

1. Three nodes serve, and every process is killed in state S. The replicas and node 0 start again at once. The two cases demand that they serve.
2. The same up to S, whose replica directories are copied. The replicas and nodes 1 and 2 start, and acknowledge a write. (If they may not, let only node 0 die at S and
   snapshot the others as they run: a cluster must outlive one node.) Everything is killed, the copies are put back, and the replicas and node 0 start.

Node 0 and the replicas see the same in both but for the time that has passed, and run 2 takes as little as a restart does. So the rule serves stale data in run 2, or
fails run 1. It can be safe only by something that putting a directory back does not put back. Two ways round looked promising:

| idea | why not |
| --- | --- |
| Nodes that joined in the last seconds are not waited for, which is what the two cases have | It passes them, and run 2 forks with a copy taken in those seconds. It fits the cases, not the fault |
| A time on the disk, trusted for a few seconds | Run 2 fits into those seconds, unless every write waits for them |

### The note is a lease

A note knows of its own machine only. At first it held for 5 minutes, and if *every* replica was replaced at its address by one on another machine, and
the addresses led back within that time, the old machines led a stale node. No life is short enough by itself, for a replacement takes milliseconds. There are two ways to be replaced, and each now leaves a trace.

- **One by one.** A trusted majority stores the entry that admits the first successor, so an old machine has it, and so has the best log. A note counts only if it
  reaches the last admission in the candidate's log. This way had been overlooked; it forked in 5 seeds of 5.
  At first any leader's first entry counted as an admission. But replicas are never killed at quite the same moment, and the last two often hold an election, so the notes then failed. A system test
  that tried five times had hidden that.
- **In a recovery.** If an old machine wins it, that notes the new epoch before it tells anyone. Otherwise the winner runs on a copied directory, which the file `home` shows, and it first waits
  until the notes have expired (`replica/home.h`). That must fit into the 15 s for a recovery: the note lasts 7 s and the wait 8. A clone of a whole machine differs only in its boot id, so a
  reboot waits too, except at a loopback address. A directory without the file is new or from a release that left no notes.

Skipping the wait when every member node is in touch is unsound: the old machines would lead a new, empty node just as well.

At first a `rebuild` did not wait, and rested on the operator's word that the old replicas were gone. But they may be gone when that is said, and restart 4 s later:
they then led a node that had missed the rebuild, in 5 seeds of 5 (`FormerLog.NorDoThoseThatWereGivenUpForARebuild`). `rebuild --yes` now takes 8 s, counted from when it first finds every replica
without a leader. The command waits, and not the replica, whose restart would forget it.

What remains is that the old replicas never stopped, or are resumed with their memory. They then hold no recovery at all, and to them it is a cluster that has lost two nodes, which must serve.

### The files

A note was named by its address alone, so two clusters in different network namespaces that shared `/dev/shm` wrote over each other's. The namespace is now part of the name
(`test_replicas_at_one_address_in_different_networks_keep_different_mementos`).

Each start removes expired notes. At first it judged them by its own wall clock, so one replica that started with a clock an hour fast removed the notes of all on its machine, and
`losses/trim-while-growing` failed once beside the clock tests. It now goes by the kernel's file times, and spares those that a running replica has locked.

## Tests

`FormerLog.AWholeFormerSetDoesNotLeadANodeThatMissedTheMove` and `AFormerSetStopsNeitherARunningNodeNorOneThatListsIt`, in
`src/log/replica/former_logs_test.cc`.

`ReplicasThatWereOnlyKilledNeedNoNodeUnlessADiskHasGoneBackOrLongHasPassed` and `test_replicas_that_were_killed_lead_with_one_node_of_three_but_not_from_old_disks`
show the note, and `ReplicasThatWereAllReplacedAtOnceDoNotLeadAStaleNode` and the two stories after it the lease. `Chains.LoseNoneThoughNothingGivesAFormerSetAway` searches at random.

Two old tests asserted the rule that was given up. `AfterAPowerLossSoundReplicasNeedNoNode` now asserts that one node of three is not enough and two
are, in the same 2 s. `OneSoundLogRepairsTwoDamagedOnes` starts two nodes where it started one.

## Cost

After the replicas' machines restart, or all replicas were down for 7 s, there is no leader until half of the nodes run. After such a restart there is none for 8 s in any case. They count from the start of the process, so reading the log adds nothing to them (`Home.TheTimeThatItTookToReadTheLogCountsTowardsTheWaitAfterAMove`; `FormerLog.NothingIsAddedToThatWait` times the rest). If more than half are gone for good, it takes `lockstep rebuild`.
