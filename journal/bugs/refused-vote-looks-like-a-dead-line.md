# Far replicas split the vote twice

Found by: `Reach.TwoThatAreFarApartDoNotSplitTheVoteAgainAndAgain`, after other changes had shifted its timing.

**How it showed.** With two replicas 400 ms apart, 15 of 300 seeds had no leader 5 s after the third died.

**Cause.** A refused vote has no reply. After a split vote, a replica had heard nothing on its call for a second, and dialled again. That took longer than its rival defers to it.

**Fix.** Every request for a vote gets a `Progress`, which all releases know. An `Opinion` would tell the candidate to wait for a sync. All 300 seeds then passed.

**Test.** The same, whose first seed failed without the fix.
