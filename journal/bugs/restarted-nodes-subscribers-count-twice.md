# A restarted node's subscribers were counted twice

Found by: the [fault checks](../fault-checks.md). For 3 s, `PUBLISH` counted those of the dead process beside those that had subscribed again.

**Cause.** The log's records of subscribers forgot a node only by its silence.

**Fix.** From behaviour 5, a node that has restarted logs which incarnations are members, and the records drop the earlier ones that are not. Commands cannot see the roster, so it comes as a note.

**Test.** `Subscribers.OfANodesEarlierProcessAreNotCountedByTheLog`.

**What is left.** A node that restarts on an empty directory sends no such note. One that wakes from a pause still counts a dead node's subscribers for 3 s. It could ask the log meanwhile, but if all nodes had stood still, that would miss live ones.
