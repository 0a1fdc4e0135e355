# Four replicas, two of them in doubt, found no leader (open)

Found by: the simulator, in seed 54005122 of f1dc06f.

**How it showed.** A fourth replica had been added. One replica then came back on an old disk, another restarted after a failed sync, and one address led to the wrong replica for a while.
All faults ended, and 15 s later there was no leader. The two that had restarted were untrusted, the third was 300 entries behind, and the fourth held all that the nodes had applied. No write was lost, and no answer was wrong.

**Cause.** Not traced. Two trusted replicas of four are no majority, so it takes a recovery, and none came about.

**Not fixed.** A change to the rules of recovery can lose data if it is wrong, and needs a long search of its own.

**Test.** `Simulation.KnownFaultFourReplicasOfWhichTwoAreInDoubtFindNoLeader`.
