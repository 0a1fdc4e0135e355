# The way to choose a copy after a tie did not work on a young log

Found by: a tester of the tools (a model), on the real system.

**How it showed.** After a tied audit the manual said to keep one directory and empty the others. While the log had its start, the emptied nodes applied it and did not copy the chosen one, so the next audit could tie again.
Our test had always chosen the copy that the log gives.

**Fix.** The manual and the node's message now say to replace the other directories by copies of the chosen one. Not taken: having every empty node prefer a peer. It would have to wait for one that may not have started yet, and a cluster's first nodes have none.
The manual also puts `inspect` after the deletion of `node`, before which it calls every disputed copy damaged.

**Test.** `TwoNodes.AnOperatorCanChooseTheCopyThatTheLogWouldNotGive`.
