# A watched EXEC that got OOM passed for one that had run

Found by: the recorded histories of a full cluster, 191 times. Its resend either overwrote a change, or got `INDOUBT` though nothing had run.

**Cause.** The table took every outcome but a discard for a run, and dropped the keys. Too much work, too large a reply and the errors of `ONCE` were alike.

**Fix.** An outcome says `committed` only once all commands have run, and any undoing clears it. Otherwise the watch keeps its keys. A list of the failures would have missed the next one. This is behaviour 5; under 4 such a resend now gets `INDOUBT`, which is safe.

**Test.** `WatchLeftBehind.ByAnExecThatWasUndoneGuardsItsKeysAndDoesNotPassForRun`.
