# A node whose store could not write closed on running writes

Found by: a tester of disk faults (a model), on real processes.

**How it showed.** After `ENOSPC`, 20 of 20 `INCR`s were closed unanswered, though some ran. A library that resends would double those.

**Cause.** The store stopped the loop itself, while other fatal errors first answer what is under way.

**Fix.** Every store of a node is built on a `Gate`, which now turns that stop into the node's fatal error. Writes under way get `INDOUBT`.

**Test.** `ThreeNodes.OneWhoseStoreCannotWriteLeavesItsEndToItsOwner`.
