# SET, RENAME or FLUSHDB behind a push took a waiter's element

Found by: a review of [the first fix](pipelined-removal-passes-a-waiter.md).

**Cause.** Only commands that were marked as removing or blocking waited for the claim.

**Fix.** Every write to the key waits, unless it is known to be harmless: a push, `XACK`, or a deadline of a second or more. So do flushes, `SWAPDB`, and a script or transaction that names the key.

**Test.** `ThreeNodes.AWaiterGetsAnElementWhoseKeyIsReplacedAtOnce`.

**Cost.** Such a command takes a round or two of the log more, while its key has a waiter.

**What is left.** `XADD` with `MINID`, and a push inside a script or transaction.
