# An EXEC that only read ended its watch at once

Found by: a review. If its nil went unread, the resend gave values as if no watched key had changed.

**Cause.** Such an `EXEC` is not logged, so the table could not narrow its watch, and a whole one would have discarded too much.

**Fix.** From behaviour 5 a note narrows it to the same commands, which run while its keys are unchanged.

**Test.** `WatchLeftBehind.ByAnExecThatOnlyReadGuardsOnlyTheSameCommands`.
