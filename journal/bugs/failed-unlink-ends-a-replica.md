# A replica ended when it could not remove a trimmed segment

Found by: a tester of disk faults (a model), on real processes.

**Cause.** That was treated as a failed write, though such a segment only takes room.

**Fix.** It warns, and tries again with each trim. A start does the same. A segment past the log's end must still go, since it could pass for part of the log.

**Test.** `Storage.TrimmedSegmentsThatCannotBeRemovedGoWithALaterTrim`.
