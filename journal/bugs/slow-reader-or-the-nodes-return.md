# A slow reader is still closed when its node needs the room

Found by: a review of the manual, as what [an earlier fix](long-reply-cut-off.md) had left. **Open.**

**Cause.** A reply that is too large for the spool is read from a checkpoint. If its node must meanwhile take new data, and the disk cannot hold both, one has to give way.

**Tried.** We let the fetch wait for as long as the reply moves. In the simulator, a reply of 25 MB that was read at 400 KB/s then arrived whole. But its node served nobody for 47 s in place of 4, and that grows with the reply. That breaks the promise of recovery for all clients, to spare one a read that it can safely send again. So the bound stays.

**Why no fix keeps every promise.** The unsent part of the reply and the new data are different bytes, and together they exceed the node's disk and memory. The node can keep the first and not serve, keep the second and close the reader,
or hold all writes to the reader's pace, which one client could then do for ever. Reserving the room first would refuse such a read even when nothing is written. Peers need not have the old state, since the same disk bounds them.

**The spool** has a like case. A reply that the disk never gives back has no other copy. An error in its place would need the connection to stand between two replies, and a piece of the spool may begin in the middle of one. We did not build that.

**Tried for the spool.** We took away the limit of 50 reads. The worker's connection then outlived a fault of 12 s. But under a fault that lasts it gets neither its replies nor a close, so a client without a timeout would wait for ever. That was not kept.
No policy can deliver bytes whose only copy is unreadable. A second copy in memory is what the spool exists to avoid, and one on a peer would be a new protocol. A write in [`ONCE`](../../docs/guide/connect.md#exactly-once) can be sent again safely.

**Tests,** both expected to fail: `AHugeReplyOnASmallDisk.ArrivesWholeHoweverSlowlyItIsRead` and `Memory.SpooledRepliesOutlastALastingFaultOfTheDisk`.
