# A node kept a misrouted call that looked like one to an alias

Found by: an engineer (a model), as what was left of [an earlier fix](four-replicas-find-no-leader.md). In simulation, the node had not joined 5 s after the routing was mended.

**Cause.** If no replica that a node reaches names an address, an answer by another name may be an alias, so the node kept the call.

**Fix.** A node without a place in the tree dials such an address again every 3 s. It keeps the old call until the new one is answered, since a recovery may need all nodes at once.

**Test.** `Addresses.NorOneThatItCannotTellFromACallToAnAlias`.
