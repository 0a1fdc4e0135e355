# One sync took the error of another, whose frame was then acknowledged

Found by: a review. A tester (a model) showed it with a preloaded library that forces the order. It was not seen on a real kernel.

## How it showed

Without direct I/O, a follower acknowledged a frame that had not reached its disk, and then stopped. After a power cut and the loss of the leader's disk, the cluster served 10 of 11 keys.

## Cause

Up to four frames are synced at once through one descriptor, and Linux reports a failed writeback once for each descriptor. A later frame's sync got the error, and the frame's own got success.

## Fix

A `File` remembers a failed sync, and fails all later ones. If it goes through the page cache, its syncs also take turns, so none returns before an earlier one's error is known.
A descriptor for each lane would do for the log, but takes four times as many, and leaves the trap for the next caller. A backup had it too: it synced again after a failure, and took that for success.

## Tests

`test_a_frame_that_missed_the_disk_is_neither_acknowledged_nor_built_on`.

## Cost

Without direct I/O a replica's syncs no longer overlap. This was not measured.
