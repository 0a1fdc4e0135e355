# A useless backup or export passed for a good one

Found by: the review of release 0.3.0 (by models), on the real system.

Three faults, each with a case in `operating/` and tests in `tests/test_backup.py`.

## It stalled in silence

`backup-after-replicas-moved`: once all three replicas had been replaced, a following backup dialled the old addresses for ever, and said nothing.
Members hear of new replicas through the log's feed; a reader that is no member never did.

The backup now surveys the replicas twice a second, and adds those that the leader names. Putting them in the reply to a read would have been prompter, but changes a
message, and would not work against older replicas. The survey does not block, or one dead replica would delay each commit by 0.7 s. After 5 s
without an entry, or a leader that it is level with, it warns, and after 30 s it exits with 1.

Cost: an outage of over 30 s now ends a following backup, which used to wait. Run again, it goes on where it was.
Tests: `test_following_goes_on_while_every_replica_is_replaced`, `test_following_ends_with_an_error_when_the_log_is_gone`.

When the log ended or was trimmed, the error named a last position that was not yet durable. The backup now commits first. That has no test.

## It lacked its snapshot

`backup-without-its-snapshot`: extending a backup read only its list of contents and its last log file, and printed "can restore". The snapshot's files are the oldest,
so they are the first that a job cleaning by age removes.

Each run now reads the whole directory, on a thread, while it goes on recording: done first, a long check could outlast `--retain`. While following, it looks
at each commit that all files are still there. Cost: each run reads the backup once. Test: `test_a_backup_that_has_lost_files_is_no_success`.

## Two exports shared a file

`exports-overlap`: both wrote `NAME.partial`, and the second truncated what the first then renamed. Each has a name of its own now. Cost: a killed export leaves
that file behind, as it already did its copy of the data. Test: `test_an_export_is_not_harmed_by_another_to_the_same_file`.
