# The steps for lost nodes failed while a replica was down

Found by: a tester of the tools (a model), on the real system.

**How it showed.** With every node's disk and one replica lost, the manual and the backup's error said to start an empty node. The backup still lacked the last writes, and said so.

**Cause.** That node is not admitted until a member or every replica has seen it join, so it reports nothing. This is right: a recovery could overlook it.

**Fix.** Only the advice changed. It now says to start every replica, on an empty directory if need be, which the tester saw give every write.
