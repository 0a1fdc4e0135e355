# One stray address joined a node to another cluster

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

A node on an empty directory no longer joins by a list that is mostly outdated; it says so. A command still believes a stranger if none of its own replicas answers.
