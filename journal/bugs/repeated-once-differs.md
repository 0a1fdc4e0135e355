# A repeat under ONCE gave another reply, or did not select its database

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** `ONCE id 1 PUBLISH` counted 1 subscriber, and 0 when it was sent again. A transaction with `SELECT 3`, sent again on a new connection,
said `OK` to the `SELECT` and left the connection in database 0. The cases are `ordering/once-publish-sent-again` and `ordering/once-select-sent-again`.

**Cause.** Both were finished by the node from more than the kept reply. It put its own count into a lone `PUBLISH`'s reply, and took the database from
the outcome of a run that a repeat does not have.

**Fix.** From behaviour 3 the log counts the receivers under `ONCE`, as it does in a transaction, and the node leaves the reply alone. The database
follows from the transaction's own `SELECT`s, which can fail only by their argument.

**Tests.** `DecideOnce.ARepeatUnderOnceGivesTheFirstCountOfReceivers` and `DecideOnce.ARepeatUnderOnceSelectsItsDatabase`.

**Cost.** For a `PUBLISH` under `ONCE`, every node matches the patterns, as charged work.
