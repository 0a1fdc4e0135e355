# A WATCH that succeeded made up for another that was refused

Found by: a tester of the clients (a model), by reading, and shown in a simulated test. `EXEC` ran without a watch on the refused keys.

**Cause.** One flag said whether the last `WATCH` was refused.

**Fix.** A transaction remembers each refused `WATCH` by a hash of its keys, until the same one succeeds.

A `WATCH` that gets `MOVED` or `NOPERM` still does not count. Those are Redis's own errors, and there they do not abort a later `MULTI` either.

**Test.** `LostLog.LetsNoWatchMakeUpForAnotherThatWasRefused`.

**Cost.** A program that gives up a refused `WATCH` without `UNWATCH` has its next transaction refused once.
