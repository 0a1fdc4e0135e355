# A rebuild from a node's data stamped its entry with an old time

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** In 13 of 300 seeds of a new search, `Upheaval.BreaksNoPromise`: the `Rebuild` entry was earlier than a barrier that a node had already been given.
On an idle log the gap is as long as the idleness. We saw no wrong reply from it, since that entry holds no write and the leader's first one follows at once. But the entry is also
the floor for the next leader, so slow clocks on the new replicas could have brought back keys that were seen to expire.

**Cause.** Nodes tell replicas the time of their last barrier, which mended this for a surviving log. An empty replica has no clock to tell, and took only the time of the node's last entry.

**Fix.** An empty replica keeps each waiting node's time, and raises the base to the latest. A replica that has restarted since the plan was made may
not have heard them yet (3 seeds of 400), so it refuses the order in its first second. No message changed.

**Test.** `Story.ARebuildWithNoLogLeftStampsNothingEarlierThanTheLastBarrier`.

**Cost.** None.

The search strikes while an operator adds and removes replicas, removes and clones nodes, and rebuilds. The older ones either changed replicas or struck, but never both at once.
