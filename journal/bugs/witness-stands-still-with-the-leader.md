# Keys expired early when a writer's machine stood still with the leader's

Found by: an engineer (a model), who [wrote it down as a limit](../way-of-a-write.md). A tester (a model) then showed it on the real system.

**How it showed.** The leader's and a node's machines were frozen with their clocks for 0.8 s, as guests of one host may be, and the followers' messages came 50 ms after they woke. A lock of 5 s lasted 4.22 s.

**Cause.** The leader stamped a write at once if a node on another machine agreed with its clock. Two machines that stood still agree.

**Fix.** The witness is deleted, and [every write waits for a round](frozen-leader-stamps-old-time.md) again. A stamp thus rests on a majority of the replicas alone, also of five.
The greeting names no machine, so a node of 0.5.0 sends no time, and a leader of 0.5.0 gets none from a newer node.

| also weighed, not built | why not |
| --- | --- |
| The round only for writes that set a lifetime | Any write depends on the time if its key has a deadline. An old stamp lets `PERSIST` save a key that is long overdue |
| Nodes ask the followers to tell the leader the time, beside each write | As safe, and it saves most of the round outside the leader's zone. But it is a new protocol, with a link from every node to every replica |

**Cost.** A write from another machine takes five hops, not three. When the witness was built, the round was measured at 1.3 ms of the median between machines 2 ms apart, and at 30 ms between zones 30 ms apart.
We did not measure it again. The tests that count hops were changed by exactly that round. Nothing changes on one machine.

**Test.** `Time.AWriteThatWaitedWhileTheLeaderAndItsNodeStoodStillIsStampedOnTime`, whose node now has a machine of its own.
