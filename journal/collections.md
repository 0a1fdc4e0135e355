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
[later runs](main-job.md#tiering-in-020) met it on fast cores and missed it on slow ones.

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

## Sets that outgrow memory

Loading 40 million members in random order, 500 to a `ZADD`, took 26 minutes in 256 MB. Past the cache, each member costs a
read and a rewrite of a leaf in each tree. It also changes a count in the inner page above each, so those pages are all
written again at every checkpoint.

| option | outcome |
| --- | --- |
| Several sorted runs, merged in the background | Not built. A page by rank has to search all runs together, and the merging would still be going on just after a load |
| Changes and filters in the pages just above the leaves, for every indexed set ("Try changes and filters in the pages just above the leaves") | Reads fell from 0.73 to 0.16 a member, but it wrote more and was no faster: 184 checkpoints in a minute. Those pages fit in memory, but every one is changed all the time, and changed records may take only about a third of the cache |
| **The same, under a second level of buffers,** and only for a set with a member for each 128 bytes of memory | Shipped, and later given a third. What changes all the time is about a tenth as large, and a page above leaves is written once for some 40 changes |

A filter is needed because `ZADD` must know whether a member is new. It sits beside the leaf's pending changes and is built
again whenever the leaf is written, so it needs no resizing, copying or reclaiming of its own.

One node of 256 MB, members `player:N` with random scores below 10 million, four `ZADD`s in flight. One run each, side by
side on a machine whose host was short of cores:

| | 0.2.0 | 0.3.0 with buffering off | two levels of buffers |
| --- | --- | --- | --- |
| the first 4 million | 23 s | 32 s | 29 s |
| the first 10 million | 223 s | 252 s | 119 s |
| bytes written by then | 12.5 GB | 23.9 GB | 5.3 GB |
| from 8 to 10 million: members a second | 17,000 | 16,000 | 53,000 |
| disk reads a member | 0.98 | 0.74 | 0.08 |
| processor time a member | 46 µs | 60 µs | 20 µs |

From 10 to 12 million it took 41,000 a second, and falling. The limit was then the loop's thread, not the disk.

### Running a batch once

A `ZADD` of 500 ran about three times (dry, cold, and in earnest), because one new member in 18 passes its filter and needs a leaf. Each run opened
some 1,500 pages, and copied 1,000 of them, since it ran aside. The table has the loop's processor time for a member at 10 to 12 million, in 256 MB. The host was
overloaded and its memory slow, and the runs were not side by side, so the counts are the better evidence.

| step | µs | records opened a member | dry runs a `ZADD` |
| --- | --- | --- | --- |
| two levels of buffers | 34 | 8.9 | 2.9 |
| a third level, of 128 bytes a child; pages that only rule a member out are *glanced* at, not opened; run in place, not aside | 29 | 2.5 | 1.3 |
| **the same but aside, and it waits at a miss in place of running again** | 13 to 16 | 0.8 | 0 |

I expected the second row to be most of the gain. It gave 8.6 µs against 17.9 while the set fitted in memory, but past that nearly every `ZADD` still met a
leaf whose read had only just begun, and was undone. Now the filters are asked first, a level at a time, all the leaves are read side by side, and the batch waits for them.

Waiting makes unforeseen reads serial: from a cold start on a 5 ms disk, one batch took 1.9 s. So after 16 of them it runs on cold, as other writes do. Doing that
without limit never ended on a node with no cache, since nothing holds a page that was glanced at, so after 12 runs it waits whatever the cost.

**40 million took 474 s, and so misses the goal of 300.** That is one node with `--memory 256mb` and no cgroup, one replica, files in tmpfs, members `pN` with random scores
below 10 million, and four `ZADD`s in flight. An earlier run, while the host was busier, took 881 s. It falls from 149,000 a second to 63,000, and writes 50 GB. At the end a member costs 12 µs of the loop,
0.33 reads and 2.2 KB written, and the profile is flat. A leaf is rewritten for some 8 changes, and only more memory for pending changes, or sorted runs, would alter that. A real disk was not tried.

**Serving that board misses its goal too, and has not gained.** Half `ZINCRBY`, half ranks and pages, 40,000 offered a second on 256 connections, for 15 s after 12 to 25 s of warming
up. The node had three cores of its own, but shared the memory bus. The runs were minutes apart.

| | loop, µs an operation | disk reads | answered a second | read p99 |
| --- | --- | --- | --- | --- |
| 0.2.0 | 23.6 | 0.47 | 39,900 | 11 ms |
| 0.3.0 on the same, unbuffered, board | 28.9, 22.7 | 0.47, 0.45 | 33,800, 40,200 | 2.5 s, 59 ms |
| 0.3.0, buffered | 20.5, 23.1 | 0.42, 0.41 | 42,100, 36,900 | 1.5 s, 2.3 s |

All have the loop over 90% busy, so the tails say only who fell behind. A first run of the buffered board, with 5 s of warming up, answered 26,000. At 20,000 offered its read p99 was 4.9 ms.
Opening pages is the largest cost, 11 to 21%, all of it cache misses. Taking the queued operations down the trees together, as a batch's members are, is the next thing to try.

**Small loads can be slower.** In 128 MB, side by side, the first 2 million took 23 s against 0.2.0's 16 s, with 25 checkpoints against 1, since changed records now have a smaller share of
the cache. The first 3 million took 38 s against 51 s. Buffering that begins sooner in a small node was not tried.

**A set that fits in memory is not buffered.** With one level of buffers on a board of a million (`board_bench`, a busy
machine), an increment took 5.2 µs against 4.2, a rank 3.2 against 2.5 and a page 4.8 against 2.5: a walk merges each leaf
with its changes first. Reads in a cache of 12 MB did fall, from 0.26 to 0.19 an operation.

## Rebuilding a board

A `ZADD` of many members now sorts them and changes each leaf once. Unions, intersections and differences of a few large
sets merge their indexes, which share one order, and so need no hash table or probe. Processor time of the loop in ms for
100,000 members, medians of nine in each of two alternating runs:

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| `ZADD` of all into an empty key | 201, 201 | 128, 124 |
| a hundred `ZADD`s of 1,000 | 326, 345 | 266, 328 |
| `ZUNIONSTORE` of one set | 97, 95 | 90, 60 |
| `ZUNIONSTORE` of two | 107, 107 | 130, 109 |
| `ZINTERSTORE` of two | 102, 109 | 115, 96 |

I expected several times that gain. Before heavy writes were run dry and then applied in slices, the union of two took 69
against 94. A hash table of indexes into one buffer, tried first, was slower than the table of strings that it replaced:
each lookup was three cache misses in a row.
