# An export that resumed one of 0.5.0 said that a sound library differed

Found by: a tester of the tools (a model), before any release had the [comparison](export-overlooks-other-writers.md).

## How it showed

The cluster had a library that uses the name `server`. After an upgrade, the export to Valkey or to a standby ended with 1, and told the operator to empty the target.

## The cause

Release 0.5.0 rewrote such a library for every target, and this one does so only for Redis. The comparison expected the text that it would have sent itself.

## The fix

It accepts both the cluster's text and the rewritten one, in any target. The rewriting has not changed since 0.5.0. If it ever does, the comparison has to know the old form too.

## Test

`test_a_library_that_was_rewritten_for_redis_does_not_differ`.
