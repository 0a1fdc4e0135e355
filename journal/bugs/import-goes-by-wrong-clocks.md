# An import dropped live keys if a machine's clock was wrong

Found by: a tester of the tools (a model), on the real system.

## How it showed

With `--replace`, through a node whose clock was two hours ahead, keys with an hour to live were left out. From Redis 6.2, on a machine two hours behind, a fetched key expired at once.

## The cause

The import took the cluster's time from `INFO`, which has the machine's clock. And it added a source's `PTTL` to its own clock.

## The fix

It asks the cluster for `TIME`, by which keys expire, and counts on from there by the monotonic clock. A source without `PEXPIRETIME` is asked for its `TIME` in the transaction that fetches the keys, so its user must be allowed that.

## Test

`test_a_nodes_wrong_clock_expires_no_key_of_an_import` and `test_nor_does_its_own_if_the_source_tells_only_lifetimes`.
