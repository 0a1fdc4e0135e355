# A transaction changed what it had read, and no invalidation followed

Found by: a tester of the clients (a model), beside Valkey.

**How it showed.** With `CLIENT TRACKING`, the pipeline `SET k old; MULTI; GET k; SET k new; EXEC` gave the old value and nothing after it, 10 times of 10. So did a transaction that read the key in a script and then wrote it.

**Cause.** A transaction's keys were put in the table when it was sent, so that its own write would tell of them. An earlier write took them out again, and a script's keys are known only afterwards.

**Fix.** Behind its reply, the client is told of each key that it has read and that a later step or one of its scripts writes.

**Tests.** `Tracking.ATransactionThatChangesWhatItHasReadIsFollowedByAnInvalidation` and `test_a_transaction_with_a_script_that_changes_what_it_has_read_is_invalidated`.

**Cost.** A needless invalidation if that write changes nothing.
