# A tied audit replaced the right copy

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** Of two nodes, one had left out a write. Half the time the other took the wrong copy, and an acknowledged write was gone
(the case `admitted/wrong-copy-of-two`).

**Cause.** In a tie, the finding that came first in the log won.

**Fix.** After a tie every node marks its copy *disputed*, on disk. It neither serves that copy nor replaces it, shows `diverged`, and logs
how to choose one. It goes on applying the log and answering audits, so a member that restarted just before the verdict meets the tie again.

**Tests.** `TwoNodes.BothKeepTheirCopiesWhenTheFirstHasMissedAWrite`, and `TheSecond`. `tests/test_drift.py` does the same with real processes, one of which is made to misread a number.

**Cost.** Two nodes that drift apart stop until an operator chooses. One of them would be giving wrong answers, and nothing says which. Three
nodes need no operator.

**Not taken.** Letting a disputed node copy whichever peer serves: that peer may be the wrong one, restarted. Ending the dispute at the next
audit that agrees: each audit looks at another range of records. Replaying an untrimmed log: it gives up both copies for one made by
the same programs, and is there only in a young cluster.
