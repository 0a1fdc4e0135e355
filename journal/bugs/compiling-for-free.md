# Compiling was free once programs outgrew their cache

Found by: the review of release 0.3.0 (by models), on the real system.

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

Reads cannot be paced so. After one has compiled a stored program at one go, the next misses give up by the clock and compile in slices, one for each 2,000 units that it took.

## Which limit it counts toward

This took three tries.

| try | what was wrong |
| --- | --- |
| The work limit | A call that had worked failed for good once the list was emptied, since its failure undid the listing |
| The work limit, but an operation's first program is forgiven unless it can bounce | A transaction with two libraries was "too much work" at one time and not at another. Under a low work limit nothing could bounce, so nothing was paced. 120 calls by turns in one transaction compiled for 1.4 s, cost a lease, and failed |
| **The list decides only the pace** | |

An operation's first 500,000 units of stored programs count toward its allowance alone, and only if they are not listed. Anything beyond is ordinary work, listed or not, and so bounds the operation. A program counts once, because the engine
keeps an operation's programs until it ends, in up to half of that operation's own bytes. Which of them it still has depends on that operation alone, as they are the most recently used. The 120 calls now succeed, in 0.6 s with their bounces.

A test of 2,000 different scripts in a transaction then failed, and had before: each script was charged at least 16 KB of heap, and never got it back. From behaviour 3 it does.

## Memory

20 clients that called three libraries of 4 MB got a node of 64 MB killed in 2 of 2 runs, at 75 MB. Every engine kept its last program however large, a run's copy of the image was not charged, and four long surveys could each hold a whole
heap. Mending the first alone left it at 70 to 74 MB. Now only the engines that apply the log keep a program of over a quarter of the work limit's bytes, the copy counts toward the run's bytes, and a survey that holds over a quarter of the work limit's bytes goes on alone: 60 MB in
3 runs, with the program's own file.

## Tests and cost

`Compiling.*`, of which `CostsTheSameWhateverAnEngineHas` runs two nodes with different pasts, and `tests/test_large_libraries.py`. A call searches up to 256 numbers. Programs that do not fit together are paced like other costly writes: of the 24,000 calls
that went round 200 scripts, 20,700 were refused at their deadline, and bystanders waited 0.1 s. A call into a library of 4 MB costs 6,000 units. One that takes over 500,000 units to load pays the rest at every call. A long read
compiles a library of over that quarter each time.

## What is left

Reads, and operations that are undone, can push a listed program out of one node's cache, and a restarted node has none. It then compiles once more without being paid.
