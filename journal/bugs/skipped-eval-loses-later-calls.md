# Skipping an `EVAL` lost every later call of its script

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

Send a script by `EVAL`, and then by `EVALSHA`, as ioredis does. Skip the `EVAL`. The acknowledged `EVALSHA`s were lost, in silence. The first call of a new script is a likely thing to skip.

## The cause

The `EVAL` was also what had loaded the script, so in the replay the others got `NOSCRIPT`, and no client was there to send the source.

## The fix

A skipped request that would have run is turned into one that only stores the sources of its `EVAL`s. Putting `SCRIPT LOAD` in its place was rejected: that compiles, and the compiler may be what crashed. For the same reason a rehearsal of queued
operations now passes over skipped ones. A skipped `SCRIPT LOAD` or `FUNCTION LOAD` stays undone, since loading is all that it did.

Test: the story `send_a_script_once_and_then_its_hash` in `tests/test_skipping_and_room.py`. The cost is that a script which does not compile may be stored.

That cost lost writes in its turn, and so did the skipped `SCRIPT LOAD`. [One rule](replay-holds-other-scripts.md) has replaced this one: a request leaves just the scripts that later calls need.
