# An import through a cluster port flushed, and then imported nothing

Found by: a tester of the tools (a model), on the real system.

## How it showed

`--flush` ran, since `FLUSHALL` has no key. The first `SET` got `MOVED`, at each run. An export to such a port ended too.

## The cause

Each tool had its own list of passing errors, and neither had `MOVED`.

## The fix

They share one list, and go to the node that `MOVED` names. Trying only the next address would fail if `--to` lacks that node. A Redis in cluster mode is refused at the start.

## Test

`test_an_import_finds_the_cluster_port_that_takes_writes`, and its like for an export.
