# A rebuild during an upgrade switched the behaviour, and ended the old nodes

Found by: a tester of operations (a model), on the real system.

**How it showed.** One node of three ran the new release, and all three were in touch. After `rebuild --yes` both 0.3.0 nodes aborted with "upgrade it", in 2 runs of 4.
The cluster could no longer go back.

**Cause.** A rebuild empties the roster. If the new node joined first, it was every member, and proposed the upgrade.

**Fix.** For 10 s after a node has received a rebuild, it proposes no upgrade of a cluster that has a behaviour in force. As soon as one older node has joined there is
nothing to upgrade to, and it goes on.

**Tests.** `RebuildInAnUpgrade.KeepsTheOldBehaviourThoughTheOlderMemberIsLastToJoin`, and `GoesOnWithoutAnOlderMemberThatIsLost`.

**Cost.** If no older node returns, the new ones serve 10 s later. They cannot serve meanwhile, since the operation that has their memory counted is the one that upgrades.

**Not taken.** Keeping the former members in the roster, or making the operation do nothing: the old programs apply it by their own rule and abort, so the only cure is
not to log it. Waiting without a bound: `remove-node` knows no member that a rebuild has unseated, so a lost old node would stop the cluster for good.

Two ways to serve during a longer wait were weighed later, and not built. Serving without that operation leaves the limits without any node's memory. Registering as the older release needs a second join of every node
to end it, and a replay with `--skip` takes the registered version for what the node logs.

## An older node that came later

A tester (a model) started it 15 s after the rebuild, and it was shut out. Nor was the wait on disk.

**Fix.** A node that applies a rebuild remembers whom it unseated, and registers in the name of each that ran an older release. That is an ordinary `Join`, so old programs count it too, and the real node replaces it.
The nodes then serve at once under the old behaviour. The seat ends like any absent node's, by a drop or `remove-node`. The 10 s remain for a node that copies a peer, and so never sees the rebuild.

**Cost.** An older node that is lost holds back the upgrade until it is dropped or removed, as it did before the rebuild.

**Tests.** `RebuildInAnUpgrade.AndIfItIsLateAndTheOthersHaveRestarted`. `GoesOnWithoutAnOlderMemberThatIsLost` expected the switch by itself, which was the bug. It now expects service in the same 15 s, and the switch after `remove-node`.
