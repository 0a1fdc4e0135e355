# Writes were refused in silence under `CLIENT REPLY OFF`

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** Of 30 slow scripts sent with replies off, most passed their deadline and were refused. `CLIENT REPLY ON` and the next write then said `OK`
(the case `ordering/writes-vanish-with-replies-off`). Redis never refuses for overload, so such a client has no reason to check.

**Cause.** A refusal and `INDOUBT` were discarded like any other reply.

**Fix.** Either closes the connection, under `OFF` and under `SKIP`. Sending the error anyway would pair it with the wrong command. Closing alone
was not enough: `CLIENT REPLY ON` was answered without waiting, so its `OK` left just before the close. It now waits for what is in the log.
`OOM` and a command's own errors stay silent, as in Redis.

**Test.** `Pipeline.ARefusalOrDoubtThatCannotBeToldEndsTheConnection`.

**Cost.** One round of the log for `CLIENT REPLY ON` behind a write.
