# Waking a crowd of stream readers took uncharged memory

Found by: a tester (a model), as a regression from [keeping a state for them](stream-reader-misses-a-deleted-entry.md). With 256 databases, 9,000 readers took 132 MB in place of 52, and 360 missed a deleted entry.

**Cause.** Each change of an awaited stream kept a snapshot, with its own copy of the catalog, and apply made thousands before any reader ran. A state that is unused after 250 ms is dropped.

**Fix.** After 64 such states, apply gives the loop a turn, in which their readers run. A client that does not read gets none.

**Test.** `ThreeNodes.FewStatesAreKeptAtATimeForACrowdOfStreamReaders`.
