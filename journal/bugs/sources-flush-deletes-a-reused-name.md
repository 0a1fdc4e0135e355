# A source's flush deleted a key that was no longer the source's

Found by: a tester of the connectors (a model), by reading.

## How it showed

Under `--follow --replace`, the source popped a list's last element. An application wrote a key of that name to the cluster, and the source's `FLUSHALL` deleted it.

## The cause

Redis sends no `DEL` for a collection that it empties, so the import still took the name for the source's.

## The fix

A `TYPE` goes with each write that may empty a key, where the cluster has other keys too. If the key is gone, is not in doubt, and has not been written since, the name is given up. A hash with deadlines on fields stays the source's, since it may only have expired here first.
The cost is one more command for each such write, which the import's user must be allowed.

## Test

`test_a_sources_flush_spares_a_key_that_it_no_longer_has`.
