# DUMP copied a long string twice, and passed the node's memory

Found by: a tester of memory (a model), as a peak of 266 MB for `DUMP` in a script.

**How it showed.** On a node of 256 MB with a full cache, a script's `DUMP` of a string of 44 MB peaked at 258 to 261 MB, and was then refused. Lists of that size stayed at 228.

**Cause.** The string's pieces were joined, which was charged, and then copied to the payload, which is charged only when it is whole. Adding the checksum copied the payload once more.

**Fix.** The pieces go straight to the payload, which is made at its size. The charges are the same, so it holds in every behaviour.

**Cost.** None.

**Test.** `UnchargedMemory.OfDumpingALongString`.
