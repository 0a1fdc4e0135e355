# A node passed its `--disk` while it caught up

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** In a nearly full cluster, the directory of a node that was fetching a copy grew past `--disk` (the cases
`storage/disk-while-catching-up` and `promises/disk-while-catching-up`). A new node with too small a disk took all the data anyway
(`storage/small-disk-joins`).

**Causes.** The store could take 29/32 of the disk and the tail another eighth. The tail also wrote whatever arrived after it had asked for a pause,
and left its files behind when it was given up. Nothing compared the data with a new node's disk.

**Fix.** While there is a tail, the store works as if the disk were an eighth smaller, and the tail gets only what the store has really left. What
arrives past that stays in memory. A store whose live records take three quarters of its room is overfull. In a fetch the node then empties it and
tries once more, since part of an old state and part of the new can be larger than either; after that it ends with an error. It goes by the
files, not by `stored_bytes`, so data that compresses is not refused.

From behaviour 3, a new member's disk counts toward the capacity only once the member has the data. Otherwise a node that is about to be refused
would give every write `OOM` until it was dropped.

**Tests.** `test_disk_limit.py`: the catch-up, and `test_a_new_node_whose_disk_is_too_small_is_refused_and_stops_no_writes`.
`Tail.KeepsWithinItsLimitThoughEntriesGoOnArriving` and `CatchUp.DataThatTheDiskCannotHoldIsRefusedBeforeItIsFull`.

**Cost.** More merging during a catch-up on a crowded disk. The cases peak at 58 MB of 64, and 115 of 128.

**A replacement.** Members are remembered by address, so at first a node that was too small and started at a member's address counted at once, and writes got
`OOM` until it was started with more or removed. The disk that each member counts with is now in the replicated state, beside its memory, and changes only
when the node says that it is current. So a larger disk counts a little later too. The tests are `test_a_replacement_whose_disk_is_too_small_is_refused_and_stops_no_writes`
and `test_the_capacity_follows_a_member_that_returns_with_another_disk`.
