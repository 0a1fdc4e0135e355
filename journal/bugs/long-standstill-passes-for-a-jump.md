# A long standstill of one replica's clocks passed for a jump of the other's

Found by: an engineer (a model), who [held it undecidable](two-clocks-that-disagree.md#what-cannot-be-decided). A tester (a model) then showed it on the real system.

**How it showed.** With one replica down, the leader was paused for 630 s while the other's clocks stood still. A lock of 30 s was read strictly after 642 s. When the third replica returned, a key of 300 s went after 12.

**Cause.** A replica took a gap of over 10 minutes in its own running for a jump of its clocks, on the word of the one other replica.

**Fix.** It now wants evidence. When a barrier's two ends are minutes apart, each node tells the replicas its wall clock. The gap is taken out only if most members have done so,
and at least half of those agree with log time. Otherwise the clocks are in dispute, and writes are refused as after a shorter gap.
Nodes [still have no vote](one-wrong-clock-expires-keys.md): they can prevent a guess, but never move time.

| also weighed | why not |
| --- | --- |
| Never take a gap out | The only rule that is always right. But one resumed virtual machine would stop all writes while a replica is down |
| Let any node that saw the gap prevent it | The machine that jumps usually has a node too |
| Let the replica call the nodes | Their peer ports need not be open to replicas |

**Wrong guess.** At first the replica decided as soon as most had answered, so one frozen node of three won if it was among the first two. It now waits a second for the rest, unless those could not change the outcome.

**Cost.** With a replica down, a long jump now stops writes if most nodes are away, are of an older release, or jumped too. There is one more service on the replicas' port.

**What is left.** If half of the running nodes stood still with the replica, and [no node ran meanwhile](running-node-is-outvoted-on-the-time.md), every process sees just what it sees when one of two machines jumps.
`Time.KnownLimitALongStandstillOfHalfTheNodesTooLooksLikeAJump` shows it.

**Tests.** `Time.ALongStandstillDuringTheOnlyOthersPauseIsNotTakenForAJump`, and `Time.WithOneMachineOfThreeDownAnothersJumpIsKnownByTheSoundNode` for the other side.

**Since 0.7.0** no gap is taken for a jump, and [the nodes have no say](../no-guess-at-a-clock-jump.md).
