# A following backup reported itself fresh with a damaged file

Found by: a tester of backups (a model).

## How it showed

A bit of its snapshot was flipped, and it went on until it was stopped.

## The cause

It [read its files](following-backup-passes-though-damaged.md) only at its start and its end.

## The fix

It reads them again and again on another thread, and rests for twenty times as long as each reading took. Damage ends it with 1, and with that its reports. Until the next reading, damage is still unseen.

Beside this, `backup` and `restore` now take a directory that holds only `lost+found`.

## Test

`test_a_following_backup_that_was_damaged_is_no_success`, which no longer stops it, and `test_a_new_file_system_counts_as_empty`.
