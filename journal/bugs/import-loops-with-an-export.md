# An import from an export's target made writes go round

Found by: a tester of the tools (a model), on the real system.

## How it showed

With `--replace`, one `RPUSH` was there 60 times after 6 s. With `--flush`, the export passed the flush on to the import's own source. Both tools ended with 0.

## The cause

Only an export to another Lockstep cluster looked for a loop.

## The fix

An import refuses a live source that has its cluster's bookmark, in the snapshot or in a later write. Deleting that key ends the export for good.
Looking whether the bookmark still changes was rejected: a stopped export may be started again, and would then flush the source.

The cost: the way back from Valkey takes one `DEL`, which the error names.

## Test

`test_a_source_to_which_the_cluster_is_exported_is_refused`.
