# After a restore, nodes with too small a disk are let in

Found by: a tester (a model), from an exception in the manual. It is still open.

**How it shows.** Two nodes with `--disk 100mb` start on 60 MB of restored data, just before a large one. They serve, and every write gets `OOM`.

**Cause.** A disk is checked only if another already counts, since there would otherwise be no writes to stop. But there are as soon as the large node joins.

**What was tried.** Checking it then too refused the small nodes, and the large one then never served. That is worse, so it was taken back. The likely cause is `machine::is_newcomer`, which was not confirmed.
