# `changes --from` skipped writes after a rebuild

Found by: a tester of the connectors (a model), on the real system.

## How it showed

A rebuild kept a log that ended before a consumer's position. Of 300 later writes, `--from` printed about 220, and no error.

## The cause

A rebuilt log uses positions again, and the saved copy that was checked came from before the fork.

## The fix

Before it prints, `changes` marks in its directory how far it has come in that epoch. A position past a rebuild is refused if an earlier epoch has reached it, or if nothing in the directory has seen that rebuild.

Putting the epoch into the position would be exact, and need no directory. But positions are also those of `LOCKSTEP AWAIT`. The price of marks is that a position which both histories have printed is refused until the directory is removed.

## Test

`test_changes_refuse_a_position_that_a_rebuild_has_given_up` and `Printed.*`.
