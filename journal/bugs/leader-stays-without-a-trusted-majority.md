# A leader stayed in office with nobody to trust

Found by: the simulator, on fresh seeds (1 in about 9,000 that day).

**How it showed.** After all faults had ended, one trusted leader and two untrusted followers had the same log, and committed nothing, for good.

**Cause.** A leader steps down without a trusted majority, and a recovery follows. But the voters of the recovery that elected it counted as trusted for its whole term, since they may need long to reach the entry that makes them so.
`init` is such a recovery. One of its voters hung, was replaced at its address, and came back after its successor had gone. It had lost its trust and needed a new entry, as did the other follower, which had just restarted.
Neither entry could be committed, and the leader still counted the first as a voter.

**Fix.** A voter counts only while the entry that it waits for is the term's first. The list of voters that the leader kept is gone.

**Test.** `Addresses.NorDoesItKeepInOfficeALeaderThatCanTrustNobody`. The seed passes with the fix, on the commit on which it failed. It costs nothing.
