# After a restore, nodes with too small a disk were let in

Found by: a tester (a model), from an exception in the manual.

**How it showed.** Two nodes with `--disk 100mb` started on 60 MB of restored data, just before a large one. They served, and every write got `OOM`.

**Cause.** A disk was checked only if another already counted, since there would otherwise be no writes to stop. But there are as soon as the large node joins.

**Fix.** The first node is checked like any other, and gives up its seat like any newcomer that is refused.

**First try.** With the check alone, the small nodes were refused and the large one never served. A node counted as a newcomer only beside one that had served, so the two kept their seats,
and the log waited for a majority of three to hold the data.

**Cost.** A node that is too small for restored data cannot be used to read it, or to delete some of it.

**Test.** `test_small_nodes_are_refused_after_a_restore`.
