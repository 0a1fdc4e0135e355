# An import whose keys had been flushed said "has every write"

Found by: a tester of the connectors (a model), on the real system.

## How it showed

`import --follow` was in step with an idle source. Another import flushed the cluster. At Ctrl-C the first ended with 0.

## The cause

It learned of its end only by a write. And a flush by an import of another name did not end it at all.

## The fix

It checks before its last line, and every five seconds. A flush leaves a mark in the list of imports, which those of any name see. Taking over their ids instead would fail for users with rules, who may not touch another's.

## Test

`test_an_idle_follower_whose_keys_were_flushed_claims_nothing`.
