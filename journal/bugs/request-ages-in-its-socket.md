# A starved node answered writes late, since it timed them from when it read them

Found by: the check of the promises, as what [the earlier fix](late-replies-on-a-busy-loop.md) had left. Two simulated tests were expected to fail. In them a node runs for 5 ms after each pause of 400 or 550 ms.

| cause | fix |
| --- | --- |
| A request's time began when the node read it, which may be half a second after it came | A node whose timers are late asks the kernel how long the client has been silent (`TCP_INFO`), and counts that too. It never counts from before the connection's last headway |
| Only the loop keeps deadlines, and a client thread gave it a waiting connection after five sweeps, however late those were | A late sweep counts for all that were due |

Stamping each arrival (`SO_TIMESTAMPNS`) was not built. It would cost every read of every node, where this costs a healthy one nothing.

**Tests.** `Lateness.AlsoIfItRunsOnlyTwiceASecond` and `AlsoIfAClientThreadHasReadTheWrite`. We did not measure it on real processes.

**Cost.** A system call for each read on such a node, whose errors come sooner by the time that it took to read the request.

**What is left.** The kernel tells only of the last packet, so the head of a pipeline may be older. With client threads and pauses of 550 ms a write is still late (`Lateness.KnownFaultNotIfBothAreSo`).
