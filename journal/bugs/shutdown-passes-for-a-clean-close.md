# A shutdown with a reply unread passed for a clean close

Found by: a review, and shown on real processes. A client called `shutdown` and then `close`, with the reply to its watched `EXEC` unread. Its resend ran a second time.

**Cause.** `shutdown` sends an orderly end, and the reset for the unread bytes comes only with `close`. The node had ended the watch by then.

**Fix.** A connection that has sent a watched transaction waits 50 to 100 ms for that reset. HAProxy passes on only the orderly end, so behind it this still runs twice.

**Test.** `test_a_discarded_transaction_stays_guarded_until_its_client_has_read_that[shutdown]`.
