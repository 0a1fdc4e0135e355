# An export kept the effect of an operation that the nodes skipped

Found by: a tester of the tools (a model), on the real system.

## How it showed

A script hung every node, but not the export. That was stopped, and run again after the nodes' `--skip`. It said "has every write" of a target that lacked the key which the script deletes.

## The cause

A follower took any copy from past the operation to have skipped it, even its own. And it took `--skip` for proof that no earlier run had run it.

## The fix

A saved copy lists what it has skipped, and the nodes' confirmation of anything else ends the follower. After a kill the copy may be from before the operation while the target is past it, so the bookmark counts the skips too.
`changes --from` with `--skip` cannot know what its reader has already had.

## Test

`test_an_export_goes_on_only_if_it_had_not_run_the_operation`.
