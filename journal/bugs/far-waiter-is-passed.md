# A waiter on a distant node was passed by a younger one

Found by: a review, and shown by a tester of the clients (a model). Its node served all the time, and heard the log 0.3 s late.

**Cause.** Any node that had not claimed within 250 ms passed for dead. A long write could use that time up too, with the claim already in the log.

**Fix.** A node with waiters times a barrier twice a second, and tells the others if it is far. Its grace grows by that, and by as long as a write has just held up apply. Before a waiter passes, its node applies all that the log has. To ask the sentinels' probes instead would have made a dead node cost 1.5 s.

**Test.** `FarWaiters.OneOnADistantNodeIsNotPassed`.

**Cost.** Those barriers, and one more round trip after a death.
