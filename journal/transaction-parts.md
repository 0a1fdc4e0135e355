# A transaction in parts

## The problem

`cache::Txn` had nearly 50 fields and three kinds, and many of its methods asked which kind they were in. It marked each open record in the shared item, so only one
transaction could use that path. The other two kinds had lookups of their own, and the one for client threads charged differently.
[Readers on many threads](snapshots-design.md) would have had to change all of it at once.

## The parts

| class | job | knows nothing of |
| --- | --- | --- |
| `WorkMeter` | counts, limits, gives up and pauses | records and the cache |
| `Snapshot`: live, retained or shared | finds and lists records, and keeps the open ones in memory | charges and writes |
| `ReadSet` | the open records, by name | the cache |
| `Fetcher` | starts disk reads, and suspends or notes the misses | charges and writes |
| `Read` | opens and scans, and charges for that | writes, and the kind of its snapshot |
| `Write`: direct or deferred | the undo log and its charges; the commit | how records were found |

`Txn` chooses a snapshot and a write. Nothing in the folder asks for its kind after that. The runner and the script engine still do, in a few places.

| choice | instead of | why |
| --- | --- | --- |
| `Txn` is a `Read`, which is a `WorkMeter` | members, with forwarding or `txn.meter().charge()` | Commands are written once against one object. It would have taken some 30 forwarding methods, or a change to every command. The price is that `Txn` still offers many methods. |
| Virtual calls to the snapshot | a template | Every command would have been compiled three times. There is one call for each record opened. |
| A chained table in each transaction, which eviction asks | the mark for writes, and a table for reads | It is one mechanism, and no slower: a second opening no longer goes through the big index. |
| A write's notes of a record begin at its first change | keeping them in the slot | A read carries none. |

## No change of behaviour

A throw-away program ran the same seeded operations through 0.4.0's code and this: 900 seeds of 1,000 random operations, with large collections, scripts, allowances and
dry runs. It used behaviours 1 to 3, a hot, a tiny and an emptied cache, and direct and deferred writes. For each run it printed the units, bytes, records, disk units, reply, footprint and fingerprint, and at the end a digest.
**All 1,349,040 finished runs and 429,525 cold ones were equal.** The simulator's fingerprints of 120 seeds were equal too.

One thing did change, and that comparison left it out. A client thread's read used to pay again for a record that it opened twice, and did not count the records that it met. It is now charged as
on the loop. It gives up far below the least work limit, so this decides only which thread answers: 88,775 of those reads finished there, against 88,673.
With those reads mixed in, the cache's counts of uses differ a little, and so does what is cold. One dry run then cost 3 units more, since a cold run before it had made a space. No real run differed.

## Speed

Instructions for each operation through the runner, by callgrind, since the machine was too busy for clocks.

| operation | before | the split alone | with the two changes below |
| --- | --- | --- | --- |
| `GET` | 2,250 | 2,260 | 2,204 |
| `GET` on a client thread | 2,099 | 1,983 | 1,983 |
| `ZREVRANK` | 7,175 | 7,102 | 6,878 |
| `SET` | 3,222 | 3,361 | 3,204 |
| `HINCRBY` | 4,061 | 4,222 | 4,064 |
| `ZINCRBY` | 16,711 | 16,774 | 16,176 |
| `MSET` of 1,000 | 1,398,000 | 1,458,000 | 1,306,000 |
| `MGET` of 1,000 on a retained snapshot | 1,704,000 | 1,284,000 | 1,284,000 |
| `SCAN` of 1,000 | 778,000 | 788,000 | 788,000 |

The split alone cost writes 4%, half of it since a write now looks up its space a second time. That lookup took 61 instructions, so the cache remembers its 16 latest
spaces. Copying values with `string_view::copy` in place of `std::ranges::copy` took off the rest.

Processor time was too noisy to add much: one program's runs differed by a factor of two. In 24 pairs by turns, the median ratio of new to old was 0.89 to 1.01 for
the live and shared kinds, and 0.78 to 0.91 for the retained one. A first five pairs had given up to 1.07, and 1.38 for `SCAN`. In five runs each, `collections_bench` took
1.02 to 1.38 s before and 1.02 to 1.42 s after, and `script_bench` 2.14 to 2.78 s and 2.25 to 2.78 s.
