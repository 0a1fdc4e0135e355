# A replica's restart just after a zone was lost needed an operator

Found by: an engineer (a model), as one of [the waits that were left](exclusion-of-a-lost-replica.md#the-waits-that-are-left).

**How it showed.** A zone was lost, and another replica restarted within 5 s, or together with a node. Nothing served until `recover`.

**Cause.** The restarted replica might be on an old disk, so every member node had to testify.

**Fix.** Its [memento](former-set-takes-up-the-log.md) can show that it is not. A majority of such disks has every committed entry, unless another process has had one of their addresses meanwhile. That could count in three ways.

| the other process was | what rules it out |
| --- | --- |
| admitted by a leader | A majority stored that entry, so the candidate has it, and each memento must reach the last admission |
| a voter in a recovery | Every member testified. So one running member must testify for the very next epoch after the candidate's last entry. That also covers votes which a disk has forgotten |
| a voter in an order | A replica on a copied directory or a rebooted machine counts in an order only after 8 s, when the other machine's memento has expired |

**Wrong guesses.** At first it worked only if the leader was the one to restart. A running replica threw away the memento of a restarted one, as being of a process that was not on its roll.
And a leader logs the restarted one's admission just before it steps down, so admissions of the processes that answer are now left out.

**Cost.** `recover` can take up to 5 s longer just after a reboot. The rule was reasoned, and tried in simulation; it is not in the exhaustive model.

**What is left.** After a reboot, in a new container, on an old disk or after 7 s there is no memento. The survivors then see what they see in [counterexample 1](exclusion-of-a-lost-replica.md#the-options), and must wait. So they must if no node has kept running, or the first campaign fails.

**Tests.** In `LostZone`: `AReplicaMayRestartBeforeItsNodesAreDropped` and the three after it. On real processes, `test_a_replica_may_restart_just_after_a_replica_and_a_node_are_lost`.
