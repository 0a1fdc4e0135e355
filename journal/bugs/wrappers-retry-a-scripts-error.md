# The wrappers retried a script's own error

Found by: a review (by a model).

## How it showed

A script that returned `TRYAGAIN shop closed` was sent again for 30 s, and its caller got `GaveUp`.

## The cause

Nothing told that reply from a node's refusal.

## The fix

On an [ordered connection](node-wrapper-is-overtaken.md) the node ends its own such errors with a mark. Python's pooled connections are not ordered, so after such an error it retries a script on one that is, at the cost of a connection for each try.

Asking whether the number had been used would not do: an earlier try may have run, and this one been refused.

## Test

`test_a_scripts_own_error_is_not_retried`, and `test_a_script_that_a_node_refuses_is_retried`.
