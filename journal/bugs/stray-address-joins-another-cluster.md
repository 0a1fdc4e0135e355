# One stray address joined a node to another cluster

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

The case `consensus/stray-address-in-list`: a new node's `--log` named its three replicas and one of another cluster. It joined the other, and served its data.

## Cause

A node without a cluster id registered with whoever offered first. Admin commands, `backup` and `export` had the same fault: they took the leader
with the highest term among all answers, of whatever cluster.

## Fix

The node joins a cluster only if more than half of its list answers as that cluster or is named by it. Exactly half will do if no other cluster answers, since a
list may have both sets of a move. It learns no addresses and testifies to nobody before it has chosen. Commands take the cluster that most answers are from.

"Join unless two clusters answer" was not enough: with our replicas slow or down, only the stranger answers.

## Test

`Addresses.ANewNodeAndAnAdminIgnoreAStrangerInTheirList`.

## Cost

A node on an empty directory no longer joins by a list that is mostly outdated; it says so.

## Commands, again

With all its own replicas down, a command still believed the stranger: `backup` and `export` stored its data with status 0, and `remove-node` or `replica add` changed it. Such a list cannot be told from
an outdated one in which a single replica is left, since a cluster does not remember its former replicas. So commands now follow the node's rule, and the error gives the list to use if that cluster is meant.
An empty replica counts for the cluster that its own list names, or one replica could not grow to three under the final list. Once a command has found its cluster it keeps to it, however the replicas change.
`init` and `rebuild` need an answer from every address, and refused a stranger already.

The cost is that a command no longer works by a list that is mostly outdated. A list that is exactly half a stranger's, with the rest down, still passes for both sets of a move. Test: `test_no_command_believes_a_stranger_when_its_own_replicas_are_down`.
