# A new cluster refused its newest commands

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** Just after `init`, `HSETEX` got "can be used once every node has been upgraded", which no library resends (the case
`commands/new-cluster-has-new-commands`). Worse, the first writes of every cluster ran under behaviour 1, with all the faults that later
versions mend.

**Cause.** Every log starts at behaviour 1, and a logged operation raises it. Only a serving node could propose that operation, so for
one round of the log it served under the old rules. Its memory was counted by the same operation, equally late.

**Fix.** A node whose copy is current may propose although it does not serve. It serves only once nothing is left to propose: no newer
behaviour is known to all members, and its memory is counted. In a mixed cluster nothing newer is known to all, so its nodes serve at
once; a node that already serves goes on through the switch.

The check is repeated until it passes, not made once. Otherwise a node could wait for ever for the proposal of another that joined after
it and died.

**Test.** `NewCluster.HasTheNewestBehaviourAndItsNodesLimitsBeforeItServes`.

**Cost.** One more round of the log before a node first serves, when it is new, has another `--memory`, or is the last of an upgrade.

**Not taken.** Starting new logs at the newest version: the first node would then shut out a node of the release before, and the switch
would be tried only in upgrades.
