# Two far replicas split every vote, and a slow one won the recovery that was to pass it over

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

Both were found by a simulator in which every seed had a fault that lasts, each in 1 seed of about 2,400.

**Split votes.** Two replicas 256 ms apart were the only ones that could vote, and held eight elections in 15 s without a winner. The one that is outranked deferred for 200 ms from the start of its
pre-vote, which was over before the other's opinion came. Random patience did not help: whoever gave up first waited for the other, and then both began together.
A replica that has lost an election now defers for 700 ms, from when it could stand. The first try is as before, so an ordinary failover takes no longer.

**The slow winner.** A replica whose disk took 2.8 s for a sync held up another's admission, and after 6 s the leader passed it over. But only the leader did. The slow one had the whole log in memory,
did not hear that it was outranked, and won the recovery, whose first entry then waited behind the same backlog. A replica that has entries still to store now defers in a recovery, like one that is outranked.

**Tests.** `Reach.TwoThatAreFarApartDoNotSplitTheVoteAgainAndAgain` and `Disks.OneWithABacklogDoesNotLeadTheRecoveryThatIsToPassItOver`.

**Cost.** 700 ms more if the better replica cannot win a second election, or if only a replica with a backlog can lead a recovery.
