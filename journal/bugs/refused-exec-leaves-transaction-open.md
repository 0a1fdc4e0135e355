# A refused EXEC left the transaction open

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** A user with `+multi` but not `+exec` got `NOPERM` to `EXEC`, and `QUEUED` to the `GET` after it: the case
`access/refused-exec-ends-transaction`. So did `EXEC` with an argument, and `ONCE id 0 EXEC`.

**Cause.** Dispatch rejected `EXEC` as it rejects any command inside `MULTI`: it marked the transaction, and kept it.

**Fix.** Any rejection of a request that is `EXEC` behind its prefixes ends the transaction, with Redis's
`EXECABORT Transaction discarded because of:` before the error.

**Test.** `DecideOnce.ARefusedExecEndsTheTransaction`. It cost nothing.
