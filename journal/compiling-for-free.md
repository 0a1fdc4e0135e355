# Compiling was free once programs outgrew their cache

## How it showed

400 calls by turns into two libraries of 4 MB, or pipelines that went round 200 scripts, stopped all writes and cost the leases. So did 30 clients that each loaded a library with an
endless loop (the cases `bounds/functions-of-two-large-libraries`, `many-loaded-scripts-in-turn` and `many-load-a-library-that-never-ends`).

## The cause

Whether a node must compile depends on its past, so a call was never charged for it. And a new source was compiled under a fixed budget of a million units before anything was
charged, so a write with an allowance of 64 units took a quarter of a second to bounce. The memory was not announced to the cache either.

## Options

| option | why not, or why |
| --- | --- |
| Charge every call for compiling | A library of 200 KB would cost about 13,000 units a call, so ten calls would fill the window of work, though nobody compiles anything |
| A larger cache | Moves the edge |
| Share images between a node's engines | They hold addresses of their own heap |
| **A replicated list of the programs that fit in the cache** | A call pays only if its program is not on it |

## The fix

From behaviour 3 the catalog lists the programs that logged operations have used, and is emptied when their images pass the cache's size. A cache that drops the least recently used then has all that are listed.
Compiling stops as soon as the operation cannot pay for it. A node that has the program and one that compiles it must end with the same count, so a charge that
cannot be paid is cut to one unit past the limit; the first draft would have drifted there, in the units spent. A stored program has no limit on units, since it must still compile under the new prices. A new one may take
half of the work limit's bytes on the smallest node, and the cache is told as it grows.

At first a stored program's compiling also counted toward the call's work limit. A call that had worked then failed for good once the list was emptied, since its failure undid the listing. It is now charged
under an allowance, where running out means a bounce, and at the full limit only from an operation's second such program on, or one transaction could compile without end. Reads cannot be paced so. After one has compiled a stored program at one go, the next misses give up by the clock and compile in slices, one for each 2,000 units that it took.

## Tests and cost

`Compiling.*`, of which `CostsTheSameWhateverAnEngineHas` runs two nodes with different pasts. A call searches up to 256 numbers. Programs that do not fit together are now paced like other costly writes: of the 24,000 calls
that went round 200 scripts, 20,700 were refused at their deadline, and bystanders waited 0.1 s.

## What is left

Reads, and operations that are undone, can push a listed program out of one node's cache, and a restarted node has none. It then compiles once more without being paid. Under a work limit lowered to an ordinary allowance or less, compiling a stored program is mostly not paced.
