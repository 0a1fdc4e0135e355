# A forgotten watch tied a worker to a node that was cut off

Found by: a tester of the server (a model), as a regression from [keeping watching connections open](watching-connection-is-closed-at-a-pop.md). An error made an ioredis job skip `UNWATCH`. Its `BLPOP` loop, or its next job's `WATCH`, then got `NOTRUN` about 230 times in 27 s while two nodes served.

**Cause.** Neither refusal had an end, and such a library moves only at a close.

**Fix.** On the strict and cluster ports, either command closes the connection once the transaction's first refusal is 3 s old. The program has had an error by then, and its watch is left behind.

**Test.** `LostLog.MovesAWatchingClientThatRetriesAPopOrAWatchForSeconds`.

**Cost.** A program that retries for that long inside one transaction has only the guard of a watch left behind.
