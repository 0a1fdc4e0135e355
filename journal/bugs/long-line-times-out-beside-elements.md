# A long line of waiters timed out beside its elements

Found by: a review, and shown by a tester of the clients (a model). With the log 30 ms away, 275 of 500 `BLPOP`s got nil, and 275 elements were left.

**Cause.** Each claim took a round of the log, and [a waiter stayed for only 5 s past its timeout](waiters-time-out-beside-elements.md).

**Fix.** After 16 claims in a row, the waiters at the head that share a node try together, as many as there are elements. One that is a second past its timeout tries out of turn, if there are enough for all ahead of it.

To wait without a limit would have answered after 15 s, past most clients' timeouts. To let all try at once, always, would give the elements out in another order than Redis does. A group's unread entries cannot be counted cheaply, so its readers do wait without a limit.

**Test.** `FarWaiters.ALongLineOnOneNodeDoesNotTakeARoundForEach` and `NoneInALongLineAcrossNodesTimesOutBesideItsElement`.

**Cost.** An overdue waiter may get an earlier element than an older one does.
