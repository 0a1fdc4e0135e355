# A waiter under a watch got an error when its node stopped

Found by: a tester of the server (a model), as a regression from [keeping watching connections open](watching-connection-is-closed-at-a-pop.md). `BLPOP` got `NOTRUN` at `SIGTERM`, where a close is promised. Workers die of that error.

**Cause.** The exception for watches was meant for outages, but covered a stop too, which ends the connection in any case.

**Fix.** A stopping node closes such a waiter, as Redis does.

**Test.** `StoppingNode.ClosesAWaiterThatIsWatching`.

**What is left.** In an outage it still gets `NOTRUN`, since an error is safer than an `EXEC` without its watch.
