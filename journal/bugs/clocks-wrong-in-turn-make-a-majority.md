# Two clocks that were wrong in turn made a majority

Found by: an engineer (a model), by reading, as [what was left](one-wrong-clock-expires-keys.md#what-is-left) of an earlier fix.

**How it showed.** In simulation, a follower's wall clock is an hour ahead for 100 ms. After it is put right, the leader's goes wrong. The follower's answers are still on their way, and log time leaps by an hour.

**Cause.** The leader counted readings of different moments together.

**Fix.** A leap of over 250 ms counts only when a majority shows it again, in answers to a question that was asked after it was first seen. A shorter life for readings would not do, since their delay is unknown.

**Cost.** After a pause of the leader, writes can wait for one more round.

**What was left.** The same within one election, which has [since been mended](clocks-wrong-in-turn-in-an-election.md).

**Test.** `Clocks.NorDoesAWordThatIsStillOnItsWay`.
