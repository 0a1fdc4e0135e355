# A following backup reported success, and could not be restored

Found by: a tester of backups (a model).

## How it showed

While `backup --follow` ran, its log file was emptied or rotated, or a bit of its snapshot flipped. At `SIGTERM` it said what it could restore, and exited with 0.

## Cause

It read its files only before it began to follow. After that it looked only whether their names were there.

## Fix

At its end, a following backup compares the term of the confirmed leader's last entry with its own, and reads all its files again. The last line tells what that reading found,
where it used to tell what the process believed that it had written. While following, it also notices a log file that is short or begins with zeros.

## Tests

`test_a_following_backup_that_was_damaged_is_no_success`. If the log is down at the stop, it now says how far it got: `test_a_follower_that_is_stopped_while_the_log_is_down_says_how_far_it_got`.

## Cost

Stopping takes as long as reading the backup. A flipped bit is still found only then, or by `lockstep inspect`.
