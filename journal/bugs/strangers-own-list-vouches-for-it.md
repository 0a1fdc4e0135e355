# A replica's own `--log` made another cluster's replicas pass for its former ones

Found by: a review (by a model). In simulation, a new node joined the wrong cluster.

**Cause.** [Half of a list is enough](half-of-the-list-is-a-stranger.md) if the rest are former replicas. A replica called every other address on its command line that, so one wrong list in both places passed.

**Fix.** The log keeps a hash of each removed replica's address, past trimming, and only those count.

**Cost.** If an older release removed the replicas and has trimmed that change, a list that is half outdated must be corrected. The error gives the right one.

**Test.** `Addresses.NorIfThatStrangersOwnListHasTheSameMistake`.
