# A node with a full disk joined again after its removal, and spun on its tail

Found by: a tester of the newest fixes (a model), minutes after [the fix](full-disk-ends-a-node.md) that brought in the first of these.

**How it showed.** `remove-node` removed a node that waited for room, and 5 s later the same process was a member again. And on a wholly full disk, a node that needed a peer's data warned up to 1,400 times a second that it could not keep the log's tail.

**Cause.** A waiting node does not hear the log, and a join said that its process was not new only after an expulsion. A tail that could not be written was begun again at once.

**Fix.** Every join of a process that has been a member says so, and the log turns that away after a removal. A node with no copy and no room for its tail waits for room like any other.

**Tests.** `SmallDiskJoins.OneThatIsRemovedWhileItWaitsForRoomEnds` and `OneWithNoRoomForTheLogsTailLeavesTheLogToo`, both seen to fail.
