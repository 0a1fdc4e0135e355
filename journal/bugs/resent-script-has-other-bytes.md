# A resent script was not known for the same transaction

Found by: a review. ioredis sends a script as `EVAL` once on each connection, and as `EVALSHA` after that. So a resend on a new connection has other bytes, and would run twice, or after a nil.

**Cause.** A finished watch guards against a hash of the bytes.

**Fix.** From behaviour 5 the hash takes the script's digest for either form.

**Test.** `WatchLeftBehind.KnowsAResendThatHasAScriptsTextInPlaceOfItsDigest`.
