# An export sent a standby the same hopeless transaction for a minute

Found by: a tester of the connectors (a model), on the real system.

## How it showed

After a standby's restart, 800 costly `LREM`s went in one transaction. Each attempt held up the standby for seconds, and the export gave up.

## The cause

Transactions were halved only at a refusal. A cluster answers `INDOUBT` before it reaches its work limit, so the refusal was never seen.

## The fix

After an attempt that did not run, the export writes the bookmark alone, which cancels that attempt and shows that the target takes writes. If the next fails too, it halves. A single write is cut only after four, and only for a standby.
Halving at the first fault would slow the export after every broken connection. `ONCE` would tell the refusal, but each run would use up an id for good.

## Test

`test_a_transaction_that_never_gets_through_is_halved`.
