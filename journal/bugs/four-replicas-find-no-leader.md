# Four replicas, two of them in doubt, found no leader

Found by: the simulator, in seed 54005122 of f1dc06f.

**How it showed.** A fourth replica had been added. One replica then came back on an old disk, another restarted after a failed sync, and one address led to the wrong replica for a while.
All faults ended, and 15 s later there was no leader. The two that had restarted were untrusted, the third was 300 entries behind, and the fourth held all that the nodes had applied. No write was lost, and no answer was wrong.

**Cause.** The rules of recovery were right. All four replicas answered, and the one with the best log, the newcomer, waited for [half of the nodes](former-set-takes-up-the-log.md), as it must.
No node called it. Each had dialled it while its address led to another replica, and kept that call.

A node [hangs up on such a call](misrouted-calls-outlast-the-mistake.md), but it told a mistake from an alias by the list of the replica that answered.
That one had missed the addition, so the newcomer's address passed for an alias.

**Fix.** An address that any replica of the cluster has named is no alias. A node hangs up if another replica answers there, whatever it answers: a "forked" from the wrong replica would have kept the call too.
If it has no way to a leader, it first learns that replica's list, since a removed replica's address may have been pointed at its successor.

**Why it is safe.** No replica's code changed: votes, witnesses and the nodes that a recovery waits for are as they were. A node does two things more.
It closes a connection, which the network may do at any time. And it dials the replicas that one of its own cluster names while there is no leader, which it already did after nearly every offer.
What it believes of them still depends on the epoch and on their holding its last entry.

**Tests.** `Addresses.NorOneThatReachedAReplicaWhichMissedTheCalleesAddition` fails in 5 seeds of 5 without the fix. `ANodeThatMissedAMoveFindsTheReplicaThatItsOldAddressNowLeadsTo`
fails if the node hangs up without learning. They replace the test that replayed the seed. No test has a "forked" on such a call.

**Search.** With the fix, 2,500 seeds of the simulator passed with its faults weighted toward changes of replicas, misrouted addresses, lost disks and power losses, a third of them from five replicas.
So did 1,600 seeds of `Upheaval`, and 1,500 each of `Chains` and of the faults with mistaken addresses.

**Wrong guess.** That four replicas, of which two are trusted, fall between an election and a recovery.

**Left.** A node that has reached no replica which names the address cannot tell it from an alias, and keeps the call.

**Cost.** None.
