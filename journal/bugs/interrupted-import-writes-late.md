# A write of an interrupted import took effect after the next import

Found by: a tester of the operator's tools (a model), on the real system.

**How it showed.** A node takes an `INCRBY` of `import --follow`, and is paused before the log has it. The import is killed, and run again with `--flush` through another node. The first node returns and logs its write. The source had 10 and the cluster 20,
yet the import said that the cluster had every write. A late piece of a file's list doubled its elements.

**Cause.** Each run had its own `ONCE` ids, and nothing used up the number that the last run had left open.

**Fix.** The ids now come from the source's name and its replication id, or its file's size and first megabyte. The numbers begin at the time, a million to the millisecond. Before its first change an import runs one number of each id, and `ONCE` refuses all
that are far below. That write is an empty transaction. At first it was a `DEL` of a missing key, which a tester (a model) showed to be denied to any user with rules for keys. If it is refused, as for another user's id or a clock that has gone back, the import warns and uses ids of its own. An earlier run that still lives gets `STALESEQ` for a first attempt, and ends.

| rejected | |
| --- | --- |
| the same ids for all imports | shards are imported side by side, and would end each other |
| a key that every transaction watches, and a new run touches | a watch of a missing key takes a second round of the log, and fails when other keys are deleted |
| wait until every member has been heard | one that is down stops the import, and a request may still lie unread in a socket |

**What stays.** A run from another source leaves the earlier one's ids alone, since it cannot tell a dead import from a live one (`tests/known/test_skipping_and_export.py`).

**Tests.** `tests/test_import_again.py`, where a relay holds back one transaction until the second run is over.

**Cost.** Five more writes at the start of an import. Two imports of one source can no longer run at once.

**Left,** found by a tester of the fix (a model). The first user to try a source owns its `ONCE` ids, even if its rules then deny every key. Other users' imports of it warn, and have no fence. There is no test.

Both gaps are closed by [names for imports](../imports-have-names.md).
