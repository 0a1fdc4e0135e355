# `rebuild` said that nothing could be lost, and gave up acknowledged writes

Found by: a tester of operations (a model), on the real system.

**How it showed.** The nodes are killed, and ten seconds later the replicas lose their disks. The nodes return at their last checkpoints. `rebuild` said that a write can be lost only if a node crashed *after* the log was lost, and a counter of 1,000 was gone.

**Cause.** The sentence, and the manual's, was wrong. No rebuild can get those writes back, but a following backup has them.

**Fix.** It says "has crashed and not caught up since", names the nodes that have not joined since their start, and points to the backup.

**Test.** `RebuildOfThree.TheOperatorIsToldOfNodesThatHadCrashed`.
