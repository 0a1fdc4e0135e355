# One subscriber's patterns got every PUBLISH refused

**Found by** a review of the journal (a model). 30 patterns of 100 KB got a `PUBLISH` to a name of 200 bytes [refused](subscriber-misses-long-match.md).

**Cause.** Backtracking takes the pattern's size times the name's.

**Fix.** On a text of up to 1 KB, a match that has backtracked for four times the two sizes starts again with a bit for each place in the text, and reads the pattern once. That serves counts, delivery, and from behaviour 5 every logged match. Rules keep the old steps.

**Not taken.** Closing the costliest subscriber does not help a `PUBLISH` in a script or under `ONCE`, and a limit for each connection falls to two connections.

**What stays.** Longer names still backtrack. Very many patterns still add up, within the nodes' room for subscriptions.

**Tests.** `Subscribers.WithHugePatternsKeepNobodyFromPublishing` and `Glob.BothMethodsAgreeOnAnyPattern`.
