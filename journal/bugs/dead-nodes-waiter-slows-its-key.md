# A dead node's waiter slowed its key for good

Found by: a tester of the clients (a model). A node was killed while a client was in `BLPOP` there. 40 s later, each push and pop of that key through another node still took 150 ms.

**Cause.** Another node's waiter was dropped only when a blocking command passed it, or room ran out. Until then, each pop waited for its claim.

**Fix.** A node's waiters are dropped when it leaves the roster.

**Test.** `ThreeNodes.AWaiterOfANodeThatHasLeftHoldsUpNoPop`.

**What is left.** Pops that do not block are slow until the dead node is dropped, or joins anew.
