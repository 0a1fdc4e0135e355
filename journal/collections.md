# Large collections: tree pages, or members as records

## The problem

`game` sends each node 15,000 `ZINCRBY` and 9,000 scores, ranks and pages a second against a board of a million, and the
harsher mix has a board of 40 million in 256 MB. Three facts of the store set the rules. It is ordered by hash, so only
point reads are cheap. A cold record costs a disk read. A changed record is written whole.

So the starting design's idea, members as *ordered* keys under a small directory of counted ranges, cannot be built as it
stood: there is no scan inside a range. The order by score has to be a counted tree of pages either way. What is left to
choose is where a member's score is found, and the sizes of pages.

All timings here were taken on a 32-core machine shared with other work, at load averages of 15 to 80. Counts of reads
and bytes do not depend on that; times are good only for comparing with their neighbours.

## The two sides

**Pages.** A second tree, ordered by the member's hash, holds member and score. This is what ships.

**Records.** Each member's score is a record of its own. A hash-ordered tree of bare members is still needed, for
`ZSCAN` and for reclaiming, but an increment does not touch it. Commit e6de8c5, "Try a sorted set's scores as records of
their own", removed by the next one. It never learned `COPY` or reclaiming, and was tried for sorted sets only.

`board_bench` runs real commands and the real cache over a store in memory: half increments, the rest scores, ranks and
pages of ten; nine in ten to 50,000 active players (Zipf 0.99) who are slowly replaced. Leaves are 1 KB.

| members, cache | pages: reads an operation | records | pages: bytes written an increment | records |
| --- | --- | --- | --- | --- |
| 1 million, all of it | 0 (22 MB) | 0 (102 MB) | 71 | 31 |
| 1 million, 16 MB | 0.098 | 0.092 | 157 | 31 |
| 1 million, 8 MB | 0.53 | 0.30 | 587 | 84 |
| 40 million, 140 MB | 0.52 | 0.42 | 412 | 240 |
| 40 million, 90 MB | 0.67 | 0.56 | 597 | 407 |

At equal cache, records win. But the cache is not equal: the store keeps a filter and an index for every record, and
that bench does not count them. On one real node in a 256 MB cgroup, one run each:

| | pages | records |
| --- | --- | --- |
| **board of 40 million,** half increments, the rest ranks and pages, closed loop | | |
| store's memory; cache | 16 MB; 119 MB | 67 MB; 61 MB |
| disk reads an operation | 0.64 | 0.70 |
| bytes written an increment, merges included | 1,820 | 1,370 |
| processor time an operation, sockets included | 30.5 µs | 32.7 µs |
| on disk | 1.1 GB | 2.1 GB |
| time to load | 403 s | 950 s |
| **`game`,** 1 million players, half writes, no turnover | | |
| disk reads a command | 0.152 | 0.164 |
| bytes written a write | 400 | 440 |

Pages are better or level on everything but bytes written on the huge board. They also give one mechanism for hashes,
sets and sorted sets, and a `ZSCAN` or `HGETALL` that does not cost a read for each element.

Neither run on 40 million says anything about the goal of a 2 ms p99. The shared disk and cores were saturated, an open
loop at 40,000 operations a second fell behind with both, and the closed loop gave pages 32,000 a second at a read p99
of 7 ms. The goal's rate needs about 30,000 disk reads a second, 25 MB/s of writes and 1.2 cores;
[later runs](../docs/tiering.md#measured) met it on fast cores and missed it on slow ones.

## The size of a leaf

| leaf | 1 million: bytes a member in memory | reads an operation, 16 MB | 40 million: reads an operation, 140 MB | bytes written an increment |
| --- | --- | --- | --- | --- |
| 256 | 30.2 | 0.234 | 0.75 | 150 |
| 512 | 24.3 | 0.139 | 0.56 | 219 |
| **1,024** | 21.8 | 0.098 | 0.52 | 412 |
| 4,096 | 19.9 | 0.075 | 0.60 | 2,111 |

I expected small leaves to win on the huge board, since an active player would pin less. They lose, because the inner
pages grow with the number of leaves and crowd the cache. Also, with thousands tied on each score, nearly every increment
moves its member to a leaf that is cold, whatever the size.

Not tried: holding insertions and erasures in the inner pages until a leaf has several. By estimate it would halve the
reads of an increment on the huge board, for some 20 MB of buffers and a much harder tree.

## Bytes in a page

- Leaves store only how an item differs from the one before, which removes tied scores and the members' common start.
- A score drops its trailing zero bits: 3 or 4 bytes for a game's integers.
- Tables were first ordered by 32 bits of hash, which made neighbours unrelated. With 16 bits, the neighbours in a large
  table share the hash and are sorted by name. The board went from 23.2 to 18.8 stored bytes a member. The price is that
  a step of a scan returns at least one 65,536th of the table.
- Ordering tables by name alone would be smaller still, but then no 64-bit cursor keeps its meaning across changes.

## Time in a page

On real nodes a board's pages are mostly out of the processor's caches, so misses count and instructions hardly do.
Separate runs were too noisy to compare, so a throwaway variant of `board_bench` kept eight boards in one process, took
turns among them every 3,000 operations, and read 32 KB of other memory between operations. Medians of 150 turns, in ns:

| | increment | score | rank |
| --- | --- | --- | --- |
| prefetch a leaf, and an inner page's separators, once the header has come | 3,900 | 1,212 | 2,280 |
| the leaf together with its header | 3,683 | 1,135 | 2,122 |
| **and the whole of the inner page above it** | 3,507 | 1,076 | 2,006 |
| with inner pages of 2 KB | 3,665 | 1,183 | 2,098 |
| with inner pages of 1 KB | 3,906 | 1,232 | 2,256 |
| with inner pages of 2 KB and leaves of 512 bytes | 3,847 | 1,187 | 2,208 |

Smaller pages touch fewer lines but add a level, and a level costs more.

An increment now also asks for the leaf that its member will move to while it opens the old one; that gain was not measured alone.
Half of a search's samples on a real node are still on three loads: the table's cell, the page's address and its header.

## From 10,000 elements to 10 million

Processor time of one node in 256 MB for each command, sockets and disk reads included, without pipelining, elements
drawn as `game` draws players (`lockstep bench run --only custom`):

| command | 10,000 | 10 million | disk reads a command |
| --- | --- | --- | --- |
| `HGET` | 10.9 µs | 15.4 µs | 0.10 |
| `HSET` | 17.1 | 24.5 | 0.12 |
| `SISMEMBER` | 11.7 | 16.8 | 0.11 |
| `SADD` | 19.9 | 24.7 | 0.07 |
| `LINDEX` | 10.6 | 14.8 | 0.15 |
| `LSET` | 15.5 | 24.1 | 0.14 |
| `LPUSH` and `RPOP` | 9.1 | 10.9 | 0 |

The command alone, all in memory and with elements drawn evenly (`collections_bench`), grows more: `HGET` from 0.35 to
2.7 µs, `ZINCRBY` from 1.3 to 5.4.

## What went wrong on the way

- A `ZADD` of 100,000 members would have been charged far more for its undo log than for the pages that it touched. A
  transaction now saves a record whole once it has edited it a few times.
- `ZUNIONSTORE` inserted its result member by member, at 3 to 5 times Valkey's time. Results are now packed into pages in
  one pass, at about 2 times. `SINTER` of large sets is the worst ratio left, 2 to 4 times: a probe is a tree search.
- `LTRIM` read every leaf that it dropped, so trimming a huge list ran out the work limit. Branches that are cut off now
  go to the sweeps unread.
- A split or join decoded and rebuilt the parent child by child, which showed in the profile of a plain queue. The
  parent's arrays are now spliced.
- An item larger than a page has no overflow record, only a leaf to itself. That is simple, but inserting beside it reads
  it, which is why sorted set members near the value limit can run out the work limit.
