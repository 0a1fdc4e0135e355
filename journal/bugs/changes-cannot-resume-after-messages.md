# `changes` could not resume after a time of only messages

Found by: a tester of recorded histories (a model), on the real system.

## How it showed

`PUBLISH` filled the retained log. A feed that had kept up was restarted from its last line, and said that writes were gone. None was.

## The cause

An entry without an effect prints nothing, so the consumer's position stood still.

## The fix

Each saved copy says since when no entry has had an effect, and serves any position from there on. Empty lines would also do, but consumers are promised a line only for a change.

## Test

`test_changes_resume_after_messages_have_filled_the_log`.
