# A waiter was passed while its claim queued behind long pipelines

Found by: a checker of the promises, once. A simulated test showed it.

**Cause.** A node's [grace](far-waiter-is-passed.md) went by the round trip of a barrier, which does not queue behind that node's writes as its claim does.

**Fix.** The grace runs from when the log last took anything from that node, for 2 s at most. A dead node sends nothing, so it costs what it did.

**Test.** `ThreeNodes.AWaiterIsNotPassedWhileItsClaimIsBehindItsNodesOtherWrites`.

**Cost.** On a busy node, a waiter whose client does not read delays those of other nodes by up to 2 s more, once.
