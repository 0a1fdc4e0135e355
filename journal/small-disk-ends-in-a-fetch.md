# A node on a disk smaller than its flag ends in a fetch

Found by: a tester of disks (a model), on real processes. Still open.

**How it showed.** A node with 200 MB of disk and the default `--disk` served 105 MB of data. After it had missed a trimmed part of the log, it ended for want of space in the fetch, and again at its next start.

**Cause.** An offer of over half of [the room that it has found](disk-smaller-than-its-flag.md) makes it go by `--disk` again. It then keeps the old tables beside the new.

**Weighed.** A higher threshold: a fetch may fill only about two thirds of the room, and past that it would erase the store and refuse data that fits. Going by `--disk` only after a fetch into an empty store has failed needs a further step in the recovery. No code was tried.

**Test.** `SmallDiskJoins.KnownFaultOneWhoseDataTakesOverHalfOfItsRealDiskEndsInAFetch` is expected to fail.
