# An import into small nodes failed after it had emptied the cluster

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

On nodes of `--memory 64mb`, `import --flush` of a file with a string or an element of 6 MB passed the check, emptied the cluster, and stopped with "request too large". `--skip-unsupported` did not help. A string of 30 MB went in.

## The cause

The import knew only the fixed limits, but a request's falls with the smallest node's memory, to 4.8 MB.

## The fix

It asks the cluster for that limit. A string over it goes in pieces, as those over 10 MB did, and an element over it is named before anything changes.

Test: `test_what_small_nodes_cannot_take_is_named_first_too`.

## The rest of its kind

That left every other cause of a refusal. After the flush an import stopped at a sorted set's member of 4.7 MB on such nodes, which is stored twice and so passes the work limit; at any large collection
under a `work-limit-units` of 1,000; at a source larger than the cluster; and at a library larger than the functions' share.

| option | |
| --- | --- |
| a formula for a piece's work | it would repeat the prices of six types and their trees, and drift from them |
| try each piece on the cluster, with a deadline that has passed | doubles the cluster's work, cannot try an `EXTEND`, and is refused by a full cluster, which is when one flushes |
| import into a store on the local disk | exact, but needs as much disk as the data, and leaves files if it is killed |
| **run the commands in memory, and forget them every few MB** | |

A node's `INFO` gives the limits, so no `CONFIG GET` is needed. The import makes its pieces smaller under a lowered work limit. It then *rehearses*: it runs every command on a node's own code, over an empty store,
with the cluster's limits. A key or library that fails there is named like any other that cannot be taken, and `--skip-unsupported` leaves it out. The sum of what was stored is held against the capacity, with
what `FLUSHALL` leaves and the replies that the import's own `ONCE` will keep. Between keys the rehearsal starts afresh after 8 MB, and within one after 64 MB.

Tests: `tests/test_import_limits.py`.

It costs a third reading of the source, and one node's work on the importing machine: about 11 of 38 s for 1.5 million keys and a sorted set of 1.5 million, in a development build on busy cores, and 100 MB of memory. `--check` took 1 s before.

What cannot be known beforehand: what other clients write meanwhile, limits that are lowered meanwhile, and how much of the cluster's data `--replace` or a shard's flush will take away.
