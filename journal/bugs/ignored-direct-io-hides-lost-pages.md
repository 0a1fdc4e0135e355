# A file system took `O_DIRECT` and ignored it, so the guards against failed syncs were off

Found by: a review, and then shown by a tester (a model) with a mocked failure. It was not seen on a real file system.

## How it showed

As in [restart-trusts-unwritten-pages.md](restart-trusts-unwritten-pages.md): a sync failed, the replica restarted and read the frame from the cache, and after a power cut acknowledged keys were gone.

## Cause

The three guards for cached writes applied only if `fcntl` refused the flag. ext4 with `data=journal` takes it and goes through the cache, and says so only by an alignment of 0 in `statx`. Others say nothing.

## Fix

No guard asks whether direct I/O is in use. An alignment of 0 counts as a lack, which now decides only a warning and a figure. Made unconditional as they stood, all three would have slowed every ordinary disk, so each was reshaped. These are judgements from earlier measurements, and none was timed anew.

| guard | as it stood | now |
| --- | --- | --- |
| The syncs of one `File` take turns | would end the log's overlapping syncs, which took a write from 4.3 ms to 3.1 ([way-of-a-write.md](../way-of-a-write.md)) | Each of the four lanes has its own descriptor, opened before it writes. Linux reports a failed writeback to every descriptor that was open. A replica has 6 more open |
| An opened file is dropped from the cache | began with `fdatasync`, which flushes the device, and a replica opens an old segment for each read | `sync_file_range`, which does nothing if no page is dirty |
| A fetched table is synced through the descriptor that wrote it | one sync for each table, in the fetch's way, which is what made slow disks [miss their recovery time](../simulation.md) | The descriptor stays open until the next manifest, and 16 are synced at once as before. The store opens as many afterwards |

## What is left

A cache that is not the kernel's page cache, such as that of ZFS, is not dropped by `posix_fadvise`. We have not tried what it shows after a failed sync.

## Tests

`test_a_frame_that_missed_the_disk_is_neither_acknowledged_nor_built_on[nothing]`, whose mock now tells each descriptor once, as Linux does. `CatchUp.NoTableMissesTheDiskThoughSyncsFailForAWhile`: the simulated disk now always does the worst.
