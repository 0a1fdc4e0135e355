# `status` showed a removed replica as a follower

Found by: a tester (a model), on the real system.

**How it showed.** A replica that had been removed, and was still running and named in `--log`, had the state `follower`, so a script would count a voter too many. Only the list of problems said otherwise.

**Cause.** The state went by the replica's own word that it was trusted.

**Fix.** It must also be in the current set. Otherwise it is `recovering`, the one state of the interface for a replica that answers and has no vote.

**Test.** `Reach.ARemovedReplicaThatStillAnswersIsShownAsNoFollower`.
