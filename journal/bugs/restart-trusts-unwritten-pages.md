# After a failed sync, a restarted replica took its page cache for its disk

Found by: a review, and then shown by a tester (a model), also on ext4 over a device that was full for a moment.

## How it showed

On a file system without direct I/O, one sync failed. The replica stopped, was restarted, and acknowledged 100 more writes. After a power cut, 10 of 110 keys were left.

## Cause

Linux marks a page that it could not write as clean, and keeps it. The new process read the frame from the cache, its sync succeeded with nothing to do, and the log went on behind a hole.
`disk.h` said nothing of failed syncs, and the simulated disk let a later sync make up for one.

## Fix

`disk.h` has the rules, and the simulated disk does the worst that they allow. A file that is opened for direct access and cannot have it is synced and dropped from the cache first.
That is below all callers, so it covers the ballot, the store's tables and a backup's snapshot too. Writing the log's tail again would have covered only the log, and nothing says how much of it.

The same review of syncs found that a catch-up closed its tables and synced them later through new descriptors, which need not hear of an error. Without direct I/O it now syncs each before closing it.

## Tests

`test_a_frame_that_missed_the_disk_is_neither_acknowledged_nor_built_on`, and `CatchUp.NoCopyIsFinishedOnTablesThatMissedTheDisk`. The guards [now apply always](ignored-direct-io-hides-lost-pages.md).

## Cost

Only without direct I/O: a sync for each file that is opened or fetched, and a cold page cache after a restart.
