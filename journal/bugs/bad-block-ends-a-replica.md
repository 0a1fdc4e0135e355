# One unreadable block ended a replica at every start

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** The case `consensus/replica-bad-sector`: one block of a segment gives `EIO`. The replica exits at each start, though a wrong checksum in the same place is repaired from its peers.

**Cause.** The scan at a start read each segment whole, and passed any error up.

**Fix.** After an error it reads block by block. A block that fails twice counts as damage: the log is cut there, which also gives the block back to the file system, and the rest is copied.
An unreadable `base` is treated like one with a wrong checksum. Two things need care.

- A bad block in the last frame looks like a torn write, but that frame may have been acknowledged. So any unreadable block marks the replica as having lost entries, without a bound.
- A disk that fails every read for a moment, as shared storage does for all replicas at once, must not cost anybody's log. So a block counts only if `ballot` can be read between the two tries. Otherwise the replica exits as before.

**Cost.** None on a sound disk.

**Tests.** `Disks.ABlockThatCannotBeReadIsRepairedFromPeers`, and `Disks.OneThatReadsNothingIsNotTakenForDamaged` for the guard. The simulator now spoils sectors under replicas.

## A second death during the repair

One simulator seed in some 1,500 still ended a replica at every start. Its base was unreadable, and it died while it formed itself anew, after it had emptied the
ballot. With neither file readable, the next start took the whole disk for failed. The old base is now removed first
(`Disks.AReplicaThatDiesWhileItReplacesAnUnreadableBaseStartsAgain`).
