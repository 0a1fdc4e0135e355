# After a rebuild, one node acknowledged writes as the only copy

Found by: a tester of operations (a model), on the real system.

**How it showed.** Two nodes of three miss the last entries, and all replicas lose their disks. `rebuild` keeps the third node's data, and that node serves at once. It loses its disk while the others still fetch.
The writes that it had acknowledged since are in the log, and nothing can apply them.

**Cause.** The new log begins at one node's checkpoint, which is a trim on the word of a minority. The rebuild also unseats all members, so that node was a majority by itself.

**Fix.** While the log begins at such a base, each leader treats it as full until half of the running members have checkpointed that far. It gives them 2 s from the first to join again. A full log still lets nodes join and copy.
A restored cluster begins in the same way, and is treated alike. Nothing counts as trimmable meanwhile, and the end of the wait is logged, as a `CountCopies` with no address.

The first form began the 2 s only if it saw a moment without members. On the real system two nodes had joined before that, one copy of two was half, and the case still failed.
A tester (a model) then lost a write with nodes that were 6 s late. So the replica that takes the order logs the nodes in touch as the [crew](absent-majority-goes-in-steps.md), and half of those must have the data too.

At first a later leader knew of the end only by what was trimmable, which is not on disk. Another tester (a model) showed that the wait then came back when all replicas restarted, until the first trim (`test_the_wait_after_a_rebuild_does_not_come_back`).

**Not taken.** Withholding barriers, as for a newcomer's first checkpoint: the others need one to begin their fetch.

**Test.** `RebuildOfThree.NoWriteIsAcknowledgedWhileOnlyOneNodeHasWhatTheLogBeginsWith`, `NoneIsBeforeTheOthersHaveHadTimeToJoin` and `NorWhileMostThatWereInTouchAreAwayUntilOneIsRemoved`. `NorUnderTheNextLeader` fails if anything counts as trimmable meanwhile, and `test_a_restored_node_takes_no_write_before_others_have_had_time_to_join` if a restore is not treated alike.

**Cost.** Service, reads too, after such a rebuild, or a restore, begins 2 s later, or once half of the nodes have copied. If most that were in touch never return, it takes `remove-node`.
