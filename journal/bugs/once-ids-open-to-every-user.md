# Any user could use, block and read any ONCE id

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** A user with only `+@read` sent `ONCE shop 1000000 GET k`, after which the id's owner got `STALESEQ` for its writes. The same
user filled the room for ids, which is never freed. A user limited to `game:*` repeated an administrator's script under its id, and got the
kept reply from a key that it may not read. The cases are `access/reader-uses-anothers-once-number`, `access/reader-fills-once-ids` and
`access/kept-reply-to-denied-user`.

**Cause.** Rules took `ONCE` for a prefix without effects, and the ledger knew nothing of users.

**Fix.** `ONCE` needs a right to change something, or `+once`. Scripting does not count, since `+eval` is also given to readers. From behaviour 3 a request
carries a hash of its user's name, an id's record keeps the first, and a user with rules is refused another's id.

| option for ids | |
| --- | --- |
| a space of ids for each user | a retry under another user, or across the upgrade, would run twice |
| the rules in the request's fingerprint | hides replies, but does not stop blocking, and a retry across a change of rules would get an error |
| an owner, for all users | programs that share an id between users of a plain kind would break, and those can touch any key anyway |
| **an owner, for users with rules** | chosen |

An id from before the upgrade has no owner until its next command. A user that may write can still take an unused id that it guesses, and
can fill the room for ids as it can fill the disk.

**Tests.** `Rules.OnceIsForUsersThatMayChangeSomething`, `Rules.AOnceIdIsClosedToOtherUsersWithRules`, `Rules.AOnceIdFromBeforeTheUpgradeGoesOn`.

**Cost.** 9 bytes for each id and each `ONCE` request, only where there is a password file. A program that moves to a user with rules and another name needs a new id.
