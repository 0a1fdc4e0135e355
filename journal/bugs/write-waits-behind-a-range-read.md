# A write waits behind a range read that follows a pop: still open

Found by: its author (a model), as a cost of [answering reads between writes locally](../reads-between-writes.md). It is so since 0.5.0.

**Test.** `Pipelines.KnownFaultAWriteWaitsBehindARangeReadThatFollowsARemoval`.

**Cause.** A write may pass a read only if that read is sure to be short at its place in the log. The read's trial runs before the pop, so it has not seen the element that the pop brings into its range, which may be huge or cold.

**Tried.** We let writes pass such a read if only plain removals are ahead of it. The test's write then went to the log at once. But `LPOP; LINDEX; INCR` in a stalled log no longer had its last two commands refused
(`Pipelines.AWriteThatIsNotAppliedInTimeIsInDoubtAndWhatFollowsIsNotRun`). And by reasoning, a read that the pop makes huge would get `INDOUBT` with no fault. A round of the log is the lesser harm, so this was not kept.
