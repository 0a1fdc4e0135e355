# A waiting pop got WRONGTYPE

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** A key was pushed to and a moment later `SET`, and the `BLPOP` that waited on it got `WRONGTYPE`, which Redis never gives a waiter: the case
`admitted/waiter-gets-no-wrongtype`. A waiter on two keys got the same if one became a string and the other got data.

**Cause.** A waiter claims its element by running its command again, and that run could not tell that it was not the first.

**Fix.** From behaviour 3 a later try says so in the log, and takes a key of another type for absent. That covers the pops of lists and sorted sets, the source of
`BLMOVE`, and `XREAD`. `XREADGROUP` and a destination still give the error, as in Redis. Hiding the error in the server was rejected: `ONCE` would have kept it as the reply,
every node would have dropped the waiter from its queues, and the waiter's other keys would never have been served.

**Test.** `ThreeNodes.AWaiterWaitsOnPastAValueOfAnotherType`.

**Cost.** One byte in the log for a later try.
