# A jump of a node's clock ended a watch

Found by: the simulator (seed 3104496), and a tester of the clients (a model). In the seed, the node's monotonic clock jumped 44 hours while an `EXEC` was in the log. It got `INDOUBT`, and ran unguarded through another node. On real processes, a jump of 120 s ended the watch of an unread nil.

**Cause.** A watch lasted until its reply was delivered or overdue, and then for a minute, all by that clock.

**Fix.** The first one counted the minute from the reply. It mended the seed and not the second case. Now a watch [ends only on evidence](watches-end-on-evidence.md), and no timer is any.

**Test.** `WatchLeftBehind.ByAnExecThatAJumpOfTheClockPutsInDoubt` and `ByAnUnreadNilHoweverMuchTimeHasPassed`.
