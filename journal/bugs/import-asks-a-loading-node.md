# An import flushed the cluster for a file that could never fit

Found by: a tester of the tools (a model), on the real system.

## How it showed

The first node in `--to` was empty and did not serve yet. `--flush` deleted 1,000 keys, and then stopped with `OOM`.

## The cause

The limits came from the first node that answered, whatever its state.

## The fix

The import goes on to a node that serves, and waits up to a minute for one.

## Test

`test_an_import_takes_no_limits_from_a_node_that_does_not_serve`.
