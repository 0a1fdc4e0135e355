# A node whose disk was too small for the data passed `--disk` before it gave up

Found by: the test suite, on a busy machine.

**How it showed.** `test_a_new_node_whose_disk_is_too_small_is_refused_and_stops_no_writes` saw 17.3 MB in a directory of `--disk 16mb`. It did so in 2 of 48 further runs.

**Wrong guess.** That the sampler had added up files of different moments. Listings showed all 144 tables at once.

**Cause.** A fetch asks whether the store is overfull only after each write, and the answer is an estimate of the last checkpoint, which a worker makes later. The store admits any write once no merge can free more room.
With a late estimate, or several chunks in one batch, the last write went past the limit.

**Fix.** While no old state is kept, the store holds a fetch's batch that would pass the disk, and says that it is overfull. The fetch then gives up as before.

**Test.** The one above, unchanged. It shows the fault only now and then, and no longer gets as far, since [such a node is refused at the offer](small-disk-fills-the-cluster.md).
`CatchUp.NoBatchTakesTheStorePastItsDisk` has records of 5 MB on a disk of 8, and reaches 10 MB without the fix.
