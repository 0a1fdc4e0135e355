# One silent node of a standby stopped the export for a minute

Found by: a tester of the tools (a model), on the real system.

## How it showed

The node in use was frozen, and the other two served. The first region was lost 50 s later, and the standby lacked all of those.

## The cause

The export bore as much silence as a Redis replica does.

## The fix

It leaves a standby's node after 3 s. That time doubles while it does not help, since a large command on a slow link is silent too.

## Test

`test_an_export_leaves_a_silent_node`.
