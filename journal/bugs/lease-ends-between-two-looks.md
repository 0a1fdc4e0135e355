# A node crashed when its lease ended while it was sending queued writes

**Found by** a tester of catching up (a model). A pause of 2 s under costly writes ended a node with `SIGSEGV`: 8 of 82 pauses with 1,500 clients.

**Cause.** `Node::outbox()` reads the clock, and is null once the lease has ended. Admission checked it, walked its queues, and then asked again and used the answer unchecked. The pause only made the moment likely.

**Fix.** Admission asks once, and passes the outbox down. Logging a write a moment after the lease has ended is harmless: the lease guards reads, and any write may be delayed on its way to the log. It costs nothing.
We looked at the other callers of `outbox()` and `state()`, and missed one, which a tester of the core (a model) found by reading: a fence was noted as sent though a second look had refused it, which would bar its connection's writes for good. It now uses the same outbox, and has no test of its own.

**Test.** `Admitted.AQueuedWriteIsSentOrKeptWheneverTheLeaseEnds` ends the lease after each number of looks. It crashed before.
