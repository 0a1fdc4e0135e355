# An import into small nodes failed after it had emptied the cluster

## How it showed

On nodes of `--memory 64mb`, `import --flush` of a file with a string or an element of 6 MB passed the check, emptied the cluster, and stopped with "request too large". `--skip-unsupported` did not help. A string of 30 MB went in.

## The cause

The import knew only the fixed limits, but a request's falls with the smallest node's memory, to 4.8 MB.

## The fix

It asks the cluster for that limit. A string over it goes in pieces, as those over 10 MB did, and an element over it is named before anything changes.

Test: `test_what_small_nodes_cannot_take_is_named_first_too`. A user who may not run `CONFIG GET` still hears of it only when the key's turn comes.
So does one whose piece passes the work limit: a sorted set's member of 4.7 MB on such nodes, or any large collection under a `work-limit-units` of 1,000.
