# A following import wrote on after another's `--flush`

Found by: a tester of the connectors (a model), by reading.

## How it showed

A follower of another name overwrote a key that the later import had just loaded.

## The cause

It looked for flushes only every 5 s.

## The fix

A flush first takes the `ONCE` ids of the followers of its slots, whatever their names, so the cluster refuses their next write. Followers with `--name` put that in the list of imports. One of 0.5.0 does not.

## Test

`test_a_follower_writes_nothing_after_another_imports_flush`.
