# A leader whose trimming hung went on leading

Found by: a tester of disk faults (a model), on real processes.

**How it showed.** With opens or renames hanging, a leader kept 191 to 198 MB under `--retain 48mb`, and throttled writes.

**Cause.** Only writes and reads of entries counted toward a hung disk, and not the worker that trims and prepares segments.

**Fix.** Its jobs count too. They get 10 s in place of 3, since one may sync several times, and the filling of a segment gets any time while it moves. Otherwise equally slow disks would silence all replicas at once.

**Cost.** If that work hangs on most replicas, writes now stop.

**Test.** `Storage.ATrimThatHangsCountsAsAHungDisk`.
