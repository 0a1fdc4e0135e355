# The Node.js wrapper gave up in a burst, and retried out of order

Found by: a tester of clients (a model). The order was a known limit.

**How it showed.** Of 10,910 scripts of 5 ms, 3,960 ended in `GaveUp` while the node answered all the time. The wrapper also hung up every 6 s, and sent the rest again in another order.

**Cause.** Each call had its own timer and its own pause, both counted from when it was made.

**Fix.** A connection has one timer, which any byte from the node starts afresh. A call's patience is renewed when an older call has been answered. Renewing it at any answer would let one that is always refused go on for ever beside others.
The pause belongs to the next connection, which lets its calls go in the order in which they were made.

**Tests.** `test_a_burst_may_outlast_the_wait_for_one_reply`, `test_a_burst_that_makes_headway_may_outlast_the_patience` and `test_writes_keep_their_order_when_some_are_retried_more_often_than_others`.
