# The processor's cache

`Lookahead` has become part of [the prepare stage](cost-of-apply.md).

## The problem

A node that is quick on an idle host takes twice as long beside busy neighbours, and the slowest node sets a cluster's rate. We made
such a host by running builds on the other cores, and profiled the loop by line. About 85% of its time outside the kernel was the first
touch of some record, cell or queue entry. Parsing and the commands themselves were under a tenth.

| on that host, through 160 MB | ns for each access |
| --- | --- |
| each waits for the one before | 290 to 320 |
| asked for 24 ahead | 12 to 13 |

So the aim was to overlap misses, not to save instructions. Apply already asked for keys ahead, yet the lookups were still the largest item. It
asked once, when an operation was scouted, and for 256 bytes. Behind any backlog those had gone cold again by their turn, so a node that fell behind became slower.

## How we measured

The same program varied by a factor of two from one minute to the next. So old and new ran **at the same moment,** as two nodes of one cluster
on two cores each, with equal multiplexed loads. Those figures are single runs without profile guidance, with the data on a disk in memory.

## Options

| option | result | kept |
| --- | --- | --- |
| List every named key when an entry arrives. Fetch headers ahead of scouting, and whole values ahead of apply | at 55,000: the loop's user time from 81 to 67% of a core, p99 from 1,180 to 15 ms | yes: `Lookahead` |
| Look up the keys of a turn's riders together | part of that run | yes: `Prefetcher` |
| Ask again for riders' keys that were evicted behind a backlog | on a quiet machine, late riders' pins were 4.5% of an overloaded loop. Side by side: 70 against 79% in one run, 70 against 66 in the next | yes, for the reason; the gain is not shown |
| Fetch what a write updates: its queue slot, its slab's header, the next free cell | those lines went from about 4 to 5% of a core | no (in 3c7d9bc) |
| Huge pages for the whole heap | the loop's user time 4, 12, 9, 10 and -2% less, in five pairs | no |
| Take several operations down a tree together | estimated at 4% of the loop, as a batch has only about four on one tree | not built |
| Fetch keys across pooled connections | estimated at 2% of a node | not built |

Huge pages would need slabs that are freed from the top of one region, since every page given back splits one. During a checkpoint most slabs
cannot be emptied, and that is just when memory is wanted. For a twentieth we did not put the bound on memory at risk. A cache of 200 GB should gain more, and we have not tried one.

[The main job's page](main-job.md) has the sum of these on a quiet machine.

## Wrong guesses

- That overlapping would make misses twenty times cheaper, as in the table. In the node a prefetch instruction itself waits about 125 ns. We take that to be the
  walk of two sets of page tables, which the small test kept cached; the machine has no counters to confirm it. The cost follows the *pages* touched, so a prefetch of something that may not be needed loses.
- That the second core could take much of what is left. Four fifths of the loop is now apply, the cache and the store's index, which have one owner.
