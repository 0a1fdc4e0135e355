# `rebuild` waited for a node that had no copy

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

The case `consensus/rebuild-while-node-copies`: the log was lost while a new node was fetching its copy. `rebuild` said for good that this node "is still saving what it has applied".

## Cause

It chose the node that had been *delivered* the latest entry. A node that is fetching keeps entries for later, and has nothing to apply them to.

## Fix

Nodes with a checkpoint come first. One without has never served with what it holds, so it acknowledged nothing. A node that has only just started may not have reported
its checkpoint yet, and passing over it would lose writes; it is told apart by knowing no epoch.

## Test

`Story.ARebuildPassesOverANodeThatHasNoCopyYet`. No cost.
