# One legal state of a stream stopped every export

Found by: a review (by a model); a tester then showed it on the real system.

## How it showed

`XSETID` had set a stream's last id below a pending entry that was trimmed. The first copy failed at each run.

## The cause

A pending entry that is gone was added and then deleted, in the order of ids. `XDEL` raises the greatest deleted id, below which no last id can be set.

## The fix

Every pending id first gets a stand-in. Those are trimmed, the last id is set back to 0, and the true entries follow. That has no cases, and costs one more command for each pending entry.

## Test

`test_the_first_copy_has_every_kind_of_value`.
