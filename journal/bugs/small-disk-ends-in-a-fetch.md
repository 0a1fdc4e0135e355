# A node on a disk smaller than its flag ended in a fetch

Found by: a tester of disks (a model), on real processes.

**How it showed.** A node with 200 MB of disk and the default `--disk` served 105 MB of data. After it had missed a trimmed part of the log, it ended for want of space in the fetch, and again at its next start.

**Cause.** An offer of over half of [the room that it had found](disk-smaller-than-its-flag.md) made it go by `--disk` again. It then kept the old tables beside the new.

**Fix.** That guess is deleted. The fetch keeps within the room, and starts afresh if the changes do not fit. Only if that fails too does the node empty its store, go by `--disk`, and try again.

**Not taken.** A higher threshold: a fetch may fill only about two thirds of the room, and past that it would refuse data that fits.

**Left.** A node whose disk cannot hold the data at all still ends at each start. To wait in its place, it would have to close and reopen its store after a failed write, and every other file of its directory would need the same. No code was tried: it would be out of service either way.

**Test.** `SmallDiskJoins.OneWhoseDataTakesOverHalfOfItsRealDiskCatchesUp`, the former known fault.
