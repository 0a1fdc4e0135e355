# TIME was the same for a whole entry

Found by: the review of release 0.3.0 (by models), on the real system.

A common rate limiter adds each call to a sorted set under the name of its microsecond. All scripts of an entry, and of a millisecond, got one name, so a limit of 100 let 2,052 calls through
(the case `commands/limiter-that-names-calls-by-time`).

From behaviour 3 the catalog keeps the last microsecond that a logged operation was told. The next is told the entry's time, or one more than that last, whichever is later. Within one operation it stands still, so a
loop that waits for the time cannot push it ahead. It can run ahead of the log's time only while over a million operations a second ask for it. Deriving it from an operation's place in its entry would need no state, but two entries can share a millisecond.

A read gives the later of its node's estimate and that last microsecond, so time never goes back between a script and a read. Two reads in one millisecond still agree: giving them digits of their own could put them ahead of the next script.

`Time.RisesWithEachLoggedScriptAndStandsStillWithinOne` shows both versions. It costs 16 bytes of the catalog.

Scripts in one transaction share their microsecond. So they do in Valkey 9.1, where three scripts and a `TIME` in one `MULTI` all gave the same.
