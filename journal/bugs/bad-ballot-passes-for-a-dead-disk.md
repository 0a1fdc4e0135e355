# Two bad blocks ended a replica at every start

Found by: the simulator, seed 51002103.

**How it showed.** One replica exited with `EIO` on a segment at each start, after all faults had ended. The other two had restarted, and so had the only node, so no recovery could do without it.

**Cause.** A block counts as damage only if the disk reads something else meanwhile, and the only thing tried was a valid `ballot`. With that damaged too, a disk with two bad places passed for one that reads nothing.

**Fix.** The first block of any file in the directory will do, whatever it holds.

**Test.** `Disks.SoIsOneBesideABallotThatCannotBeRead`. `OneThatReadsNothingIsNotTakenForDamaged` still holds the guard.

**Cost.** None on a sound disk.
