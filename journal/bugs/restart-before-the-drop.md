# A replica's restart just after a zone was lost needs an operator

Found by: an engineer (a model), as one of [the waits that were left](../exclusion-of-a-lost-replica.md#the-waits-that-are-left).

**How it showed.** A zone was lost, and another replica restarted within 5 s, or together with a node. Nothing served until `recover`.

**Cause.** The restarted replica might be on an old disk, so every member node had to testify.

**Tried, and undone.** Its [memento](former-set-takes-up-the-log.md) can show that it is not. A majority of such disks has every committed entry, unless another process has had one of their addresses meanwhile. That could count in three ways.

| the other process was | what rules it out |
| --- | --- |
| admitted by a leader | A majority stored that entry, so the candidate has it, and each memento must reach the last admission |
| a voter in a recovery | Every member testified. So one running member must testify for the very next epoch after the candidate's last entry. That also covers votes which a disk has forgotten |
| a voter in an order | A replica on a copied directory or a rebooted machine counts in an order only after 8 s, when the other machine's memento has expired |

**Wrong guesses.** At first it worked only if the leader was the one to restart. A running replica threw away the memento of a restarted one, as being of a process that was not on its roll.
And a leader logs the restarted one's admission just before it steps down, so admissions of the processes that answer are now left out.

**Why it was undone.** The rule was reasoned and simulated, but was not in the exhaustive model. A tester of the log (a model) broke two of the three rows on real processes, before any release had it.

- Five replicas: the second row assumes that every member testified, which the rule itself makes untrue. Two recoveries won one epoch, each with its own witness, and an acknowledged write was lost.
- Three replicas in an upgrade: one of 0.5.0 does not say that it has just moved, so an order counted it at once. Its first machine then passed for intact, and a strict read gave an old value.

The wait loses nothing, so it is back. A second attempt should begin in the model, with a second machine at one address.

**What no memento can mend.** After a reboot, in a new container, on an old disk or after 7 s there is none. The survivors then see what they see in [counterexample 1](../exclusion-of-a-lost-replica.md#the-options), and must wait.

**Tests.** Expected to fail: `LostZone.KnownFaultARestartBeforeItsNodesAreDroppedNeedsAnOrder`, and on real processes `test_a_replica_may_restart_just_after_a_replica_and_a_node_are_lost`.
Two in `LostZone` pin the wait where it is needed: `NoReplicaGoesOnFromAnOldDiskBeforeItsNodesAreDropped` and `NorAfterAnotherMachineHasStoodInForIt`.

## Why waiting stays

We went through the tester's two proposals for a second attempt, and built neither.

- To note votes in the memento closes the five-replica story, but not the second. A replica of 0.5.0 keeps no such note and cannot say that it has moved, so the rule would have to be off for as long as one may return. No replica can rule that out for an absent one.
- To let only intact voters count has the same gap.

Both would help only a process that restarts within 7 s on a machine that has not rebooted. Every other case is undecidable, and so is a power cut of the remaining nodes:

| the running members see | if it is harmless | if it is not |
| --- | --- | --- |
| A replica that has restarted, and an absent zone whose nodes are members | its disk is sound | its disk is old, and it had committed with that zone a write which a node there acknowledged |
| Nodes on rebooted machines, and an absent replica | they are the members | they are clones, and the members, which only hang, later bear witness for a log without the clones' writes |

In each row the messages are the same. To go on loses an acknowledged write in the last column, which is within the assumptions. To wait loses nothing in either, and `recover` lets an operator say which it is.
