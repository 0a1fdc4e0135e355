# A slow reader is still closed when its node needs the room

Found by: a review of the manual, as what [an earlier fix](long-reply-cut-off.md) had left. **Open.**

**Cause.** A reply that is too large for the spool is read from a checkpoint. If its node must meanwhile take new data, and the disk cannot hold both, one has to give way.

**Tried.** We let the fetch wait for as long as the reply moves. In the simulator, a reply of 25 MB that was read at 400 KB/s then arrived whole. But its node served nobody for 47 s in place of 4, and that grows with the reply. That breaks the promise of recovery for all clients, to spare one a read that it can safely send again. So the bound stays.

**The spool** has a like case. A reply that the disk never gives back has no other copy. An error in its place would need the connection to stand between two replies, and a piece of the spool may begin in the middle of one. We did not build that.

**Tests,** both expected to fail: `AHugeReplyOnASmallDisk.ArrivesWholeHoweverSlowlyItIsRead` and `Memory.SpooledRepliesOutlastALastingFaultOfTheDisk`.
