# A stall of the log could discard a transaction though no connection broke

Found by: a review (a model) of [changed tests](../changed-tests.md). It was not shown on real processes.

**How it showed.** `Watches.AStallOfTheLogMakesNoHolderSilent` stalled the log for 100 s, but under behaviour 5 for only 4. With 100 again, the transaction was discarded.

**Cause.** Behaviour 5 takes a holder of watches for silent 5 s after it was called, and counted all log time toward that. If the log stalled between the call and the answer, the first entry after it left a live node's watches behind, until that answer came.

**Fix.** One gap between entries counts for 2 s at most. Counting 250 ms, as for bounces, would make a quiet log need 20 entries to notice a dead holder. It now needs three, as under behaviour 4.

**Cost.** On a log with less than an entry in 2 s, a dead node's watches begin their minute up to two entries later.

**Test.** That one, with its first stall. It fails without the fix.
