# Broadcast tracking named keys that its user may not read

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** Found by looking for ways round a user's rules. With `~game:*`, and `KEYS` and `SCAN` denied, `CLIENT TRACKING ON BCAST` gave the name of every key that anyone
wrote. Names often hold session tokens.

**Cause.** The command has no keys, so the rules had nothing to check.

**Fix.** Each broadcast is filtered by the listener's key patterns.

**Test.** `Rules.BroadcastTrackingNamesOnlyKeysThatMayBeRead`.

**Cost.** A match for each changed key and listener that has key patterns.

**What the same search did not find.** Logging in or out in mid-pipeline gives each command the rights of its place, and all six kinds of script carry the rules. No command among 90,000 random
ones, with words moved about, saw or changed a key that it had not declared. Those are now tests in `rules_test.cc`; the last one fails if `GEORADIUS` leaves out its destination.
