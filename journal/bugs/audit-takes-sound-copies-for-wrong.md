# An audit took every sound copy for wrong

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** With the keys `k10` to `k19` in databases 0 and 1, all nodes went `diverged` at the same audit and stayed so, restarts
included (the cases `commands/short-keys-in-two-databases`, `storage/numbered-keys-in-two-databases` and `storage/names-alike-to-the-audit`).

**Causes.** Two.

1. The audit compares the cache with the disk, and matched their records by `hash64(name, space + 1)`. For short inputs XXH3 folds the seed
   into the input with one addition and one XOR, so neighbouring names in neighbouring spaces collide by construction.
2. A node that doubted its copy would only take a peer's, or the whole log. With all in doubt and the log trimmed, nothing was left, though
   every copy was intact.

**Fix.** The comparison now asks whether the sum of each cached record occurs on disk, and compares names in full for records that the cache
holds to be absent. Equal hashes can then hide a fault, one time in 2^64, and never feign one. A better hash would have been the same
mistake at longer odds: clients choose the names, and can make XXH3 collide under any known seed.

The node's mark now tells *outvoted* from *doubted* and *unreadable*. A node of the last two kinds takes its own copy back when the log is
trimmed, the leader has heard lately from every other member that it has no usable checkpoint, and every byte of its files passes its
checksum. That is what the manual told operators to do by hand. It also brings back a cluster that 0.3.0 left in this state: three nodes, and one,
served 4.1 to 4.4 s after the new program started on their directories, with all keys.

**Other hashes.** All uses were read. The cache's table, the store and hash fields compare names in full. Filters, pins, `WATCH`'s
removals and waiters lose only time by a collision. A copy between nodes is salted at random, and keeps a chunk within one space for this
very reason. `ONCE` knows a long client id by 128 bits and a command by 64, which only collisions made on purpose can confuse.

**Tests.** `ThreeNodes.NamesThatShareAHashRaiseNoAlarm`, `WhenAllDoubtTheirIntactCopiesTheyGoOnWithThem` and
`OneThatDoubtsItsCopyWaitsForPeersThatAreAway`.

**Cost.** Past 1 MB of names of absent records, an audit does not check the rest of those.

**Not taken.** Taking the copy back as soon as no donor answers: 0.3.0 writes the same mark for an outvoted copy, and its peers may only be
down. Serving it once an audit agrees: that needs a majority with copies, and the others may have stopped in mid-fetch.
