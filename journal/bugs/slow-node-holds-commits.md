# One slow node made a large job stop all writes for three times as long

Found by: a tester of the fixes to large jobs (a model). No release had it.

## How it showed

One node of three ran for 5 ms of every 100. A job that stopped the others' writes for 2 to 3 s now stopped them for up to 8.5 s, and the slow node dropped out all the same.

## Cause

[Nodes commit a long write together](long-write-costs-a-lease.md). They waited for any node that said it was still running the write, however little it had done.

## Fix

A node that has finished tells the write's units, which are the same everywhere. One that has done less than a third of them by then cannot finish within the wait, and tells the others to go on.

Skipping nodes that are out of service was not built. Those say nothing, and are not waited for. The slow node keeps its lease, or gets it back, because the waiting nodes vouch for it.

## Tests

`SlowCores.NobodyWaitsForANodeThatIsTooSlowToFinishALongWriteInTime`.

## Cost

A node that is slow only at the start of a write may drop out where the wait would have saved it. One that is up to three times slower still holds the others' writes until it has finished, for 10 s at most.
