# After a restore, nodes with too small a disk were let in

Found by: a tester (a model), from an exception in the manual.

## How it showed

Two nodes with `--disk 100mb` started on 60 MB of restored data, just before a large one. They served, and every write got `OOM`.

## Cause

A disk was checked only if another already counted, since there were otherwise "no writes to stop". But there are as soon as the large node joins.

## Fix

It is checked then too.

## Tests

`SizeCheck.ADiskIsTooSmallForRestoredDataThoughNoOtherCountsYet`.

## Cost

Restored data cannot be served, even for reading, from a `--disk` of much under twice its size.
