# Replacing a cold library and calling a function that it had

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

`MULTI`, `FUNCTION LOAD REPLACE` of a library that is on disk, `FCALL` of a function that only the old library had, `EXEC`: every node ended, and
again at each start (the case `commands/cold-library-replaced-and-called`).

## The cause

A function's record holds its library's digest and the length of the source, which ends the library's record. The cold run saw no old library, so it erased none
of the old functions' records, and wrote the new library. The old function's record then cut the new source at the old length, and `substr` threw.

Where the new record was long enough there was no crash, and that was worse: the wrong text was compiled, and the engine's cache kept it under the old library's digest. That
cache is no part of the transaction, so it outlived the undo. Loading the old library again then ran the other's code, on the nodes where it had been cold.

## The fix

A source that is too short is no library, and in a cold run the source must have the digest that the function's record names. Scripts need no such check: their record is
named by the digest. Giving up on any `FCALL` in a cold run would be simpler, but the run would then not meet the function's own cold keys.

## Test and cost

`ColdLibrary.IsReplacedAndItsDroppedFunctionCalled` has both lengths. An `FCALL` that follows a miss in its transaction hashes the library's source in that run. Only cold runs change, so
no behaviour version is involved. Directories that 0.3.0 had left crashing started with all their data, and the transaction took effect once.
