# A removal that was pipelined behind a push took a waiter's element

Found by: a tester of the clients (a model). With `XADD` and then `DEL` or `XTRIM` in one pipeline, a blocked reader never got the entry. Valkey gives it.

**Cause.** Commands waited for a claim only once the push had been applied, and never on a stream.

**Fix.** A command that removes or blocks now waits for its connection's pushes to a key that has waiters, and then for a group's claim as for a list's. `XADD` with `MAXLEN` waits only once half that many are in flight, or a producer's pipeline would take a round for each entry.

That left [plain readers](stream-reader-misses-a-deleted-entry.md), and [commands that replace a key](replacing-a-key-passes-a-waiter.md).

**Test.** `ThreeNodes.WhatIsPipelinedBehindAPushDoesNotRemoveAWaitersElement`.

**Cost.** A pipeline that pushes and trims by turns takes a round or two of the log for each pair, while its key has a waiter.
