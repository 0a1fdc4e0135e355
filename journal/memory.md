# Staying inside 256 MB

## The problem

`--memory` bounds the whole process in a cgroup, and every megabyte not given to the cache is hit rate lost.

## A budget by measurement

Adding up fixed shares for the store, clients, Lua and the allocator's waste would have had to assume the worst of each.
Instead the node reads its resident size ten times a second, and the cache gets what is left under the limit less 32 MB.
Under `game` that is 140 to 170 MB of cache beside 25 MB of store index, at a resident size of 224 MB.

That alone was killed four ways, each found by running in a real cgroup:

| what | why | cure |
| --- | --- | --- |
| `MGET` of three cold 10 MB values; a script at its limit | one operation takes more than the headroom between two measurements | the transaction and the reply announce their growth, and the cache shrinks at once; a reply may weigh 16 MB |
| the same, just after a bulk load | every cached record was unwritten, so nothing could go | a quarter of the cache is a last queue of written records, which still serve hits |
| 1,024 pipelined `SCAN`s | each had a listing under way, and every eviction was copied into each | four listings at a time, reused by the next step |
| 10,000 connections | a socket's kernel memory is charged to the cgroup and is not resident size | the server reports it ([client-memory.md](client-memory.md)) |

## Spills apart from checkpoints

If every write to the store were a checkpoint, a full cache would force one about every second, and each would rewrite
the whole hot leaderboard. So a changed record that is due to leave is *spilled*: written where reads find it and a
crash forgets it. Hot records are written once a checkpoint, every 10 s. At 50,000 writes a second a node writes about
7 MB/s between merges.

One wrong turn: when a spill was late, eviction kept looking for a record that it could drop, and so moved every changed
record in the cache to the queue for writing. Apply then waited for a 150 MB write instead of a 7 MB one. A unit test of
scan resistance showed it, by accident. Eviction now stops, a little over budget, while apply is paused.

## Ghosts

S3-FIFO remembers what it lately evicted. With one 16-bit mark a slot, two hot records that shared a slot erased each
other's marks and neither ever left probation: 8 of 300 in a test. A slot now holds four.

## Holes

Evicting frees few whole pages, so resident size hardly falls, and the node evicted again. After each burst the cache was
left 25 MB smaller, in a heap full of holes, and each purge of the allocator held the loop for up to 3.7 ms. Now a small excess
is not purged, and a quarter of the holes, up to a 64th of the memory, counts as free. The cache went from about 145 to 170 MB,
and misses from 21,700 to 19,500 a second (e006df7).

## The spare queue

The last queue, of written records that can be dropped at once, is a quarter of the cache. It had filled with records that
failed their probation. We replayed `game`'s keys through a model of the cache:

| misses a second | `game` | Zipf 0.6 |
| --- | --- | --- |
| as it was | 29,600 | 48,500 |
| **failed records only fill what room is left** (6bc0e13) | 26,300 | 41,300 |
| and large records need more uses to stay | 24,700 | |

The last was not built: it fits the cache to a mix of sizes, for a hundredth of a node's time.

## Huge pages

Tried three times, because the profile keeps pointing at them: prefetch instructions themselves stall, as they do on a page walk.

| trial | result |
| --- | --- |
| turned on in the allocator, 12 machines | 641,000 a second against 608,000, within the noise; only 32 MB stayed huge, since giving memory back splits them |
| one machine, closed loop | 474,000 against 480,000 |
| 12 machines at a million a second; purging off, and 210 MB of each running node's heap collapsed into huge pages | the loop's user time was 0.35 of a core before and 0.35 after |

Presumably the hosts back their guests with small pages. They also make resident size harder to steer, so they stay off.
