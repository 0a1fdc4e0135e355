# The users' reserves of `ONCE` ids took all the room of known ids

Found by: a tester (a model), on real processes. It was new in [those reserves](one-user-takes-all-once-ids.md), and in no release.

**How it showed.** Thirty users each made ids until `OOM`. From then on, known ids got `OOM` for any reply that was longer than their last.

**Cause.** Reserved ids could fill the whole share, of which the last quarter is there for known ids to grow.

**Fix.** All reserves stop at seven eighths of the share.

**Cost.** There is room for about ten whole reserves, in place of eighteen.

**Test.** `OnceShares.TheReservesOfManyUsersLeaveKnownIdsRoomToGrow`, seen to fail.
