# One failed append spoiled a new backup for good

Found by: a tester (a model) who followed up leads.

## How it showed

The disk was full for a moment while a first backup copied its snapshot. It rightly exited with 1. Every later run said that the backup was damaged at byte 0.

## Cause

The failure was noted, but the commit after the snapshot did not look at it. That wrote the block again, and the first try had already put a header into the buffer, so it got two.

## Fix

Every commit after the first goes through the recorder, which refuses after a failure. The header stays outside the buffer, and a file is listed only once it exists.

Another tester found that a failure of the very first write left `contents.new`, for which later runs refused the directory as a stranger's. That name is now passed over.

## Tests

`test_a_first_backup_whose_log_file_could_not_grow_can_be_run_again`.

## Cost

One more system call for each block.
