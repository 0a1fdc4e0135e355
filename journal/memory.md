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

## Bounds that do not depend on sampling

Ordinary commands still killed every node, and again at each restart. Each was a kind of memory that nothing counted, or that could not be dropped.

| what | why | cure |
| --- | --- | --- |
| a bulk load of tiny keys; `EXPIRE` on 2,000 cold values of 300 KB | the whole cache could be changed records, and writing one takes 40 bytes more | changed records count with that, and may take only what leaves 64 MB for one operation; pending loads count too |
| a script of 100,000 `INCR`s on a long key, beside a listener | each event copied the key | each string is kept once. Charging events would have changed outcomes, since only nodes with listeners make them |
| a loop of `SET` and `FLUSHDB` | 16 KB of table for each new space | a table starts as one part |
| a loop of `SWAPDB` | a closure for each change to the catalog | its undo saves words, and forgets repeats |

None changes an outcome, so a cluster that 0.2.0 left unable to start recovers. To cover what nobody has thought of, the node reads
the allocator's count of bytes at every 512 units and after each transaction, and measures itself after each megabyte. A long
operation [runs on a fiber](versions.md), and waits there while the cache is over its budget and a write could help. Lua's heap is not the
allocator's; leaving its charges out of that count took a node to 250 MB.

Restarting after the bulk load was tried last: 0.2.0 lost all three nodes at 2,369,000 keys and again at their restart. This version then served
after 6 s, at 227 MB, with every acknowledged key and equal digests.

## Small nodes

At first only requests, client buffers and the work limit shrank with `--memory`. We ran 22 extreme inputs on a full cache, beside a second node
of 256 MB, and read the peak resident size after each (one run each, in MB; 10 of those are the program's own file):

| input | at 32 | at 64 | now | at 128 | now | cause, and cure |
| --- | --- | --- | --- | --- | --- | --- |
| 30 readers of cold largest strings | 28 | 41 | 48 | **207** | 71 | a cold run writes a whole reply of stand-in bytes, and undoing it left the buffer with each waiting client. It is given back |
| 30 writers of largest elements | **39** | **67** | 59 | 103 | 104 | the headroom is a third, not a quarter |
| 10 MB elements sent to the other node | **63** | **75** | 39 | 120 | 100 | the limit was each node's own, and is now the smallest's. Three times the largest recent entry is kept free |
| a script that publishes in a loop | **52** | **86** | 42 | 117 | 100 | a message takes 128 bytes besides its text, which are now charged |
| 30 deep pipelines to the other node | **50** | 62 | 46 | 93 | 92 | the feed's ring and backlog follow the memory, as do holds, loads and compiled scripts |
| 9,000 half-sent requests | **84** | **92** | 44 | 104 | 85 | so does the limit on connections |

We had blamed the readers' peak on holds and on finished replies, and mended both to little effect. At 256 MB the highest peak was 232. A second pass, after merges got larger buffers, had highest peaks of 62, 123 and 238. The 123 was
the half-sent requests, whose sockets come on top; run again in a cgroup of 128 MB, they peaked at 94 and the node lived. At 64 MB a value
could also be stored that was too large to read back; a request is now at most what a reply may be.

**Under 64 MB is refused.** With an empty cache and any load a node has 22 to 25 MB resident, which leaves a node of 32 MB no room for requests of a useful size.
Refusing all under 128 MB would have been simpler, but breaks setups that now hold.

**This is not a proof.** The worst cases of all the shares add up to more than the memory at any size, and it is measuring that keeps them apart. A small node
that joins applies entries which were logged under larger limits. An operation that pins small records in every slab stops compaction until it ends.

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

That only hid them. Under pressure the node still evicted most of its cache to free a few pages. Items of up to 8 KB now lie in
the cache's own slabs of 64 KB, with eight size classes to a doubling instead of four, and the cache empties slabs by moving items.

## Evicting twice for one excess

At a rate that it carried easily, a node still had a p99 of 200 to 500 ms. We had put such seconds down to neighbours and merges. Printing
the cache's size twice a second showed it falling from 185 MB to 150, 140 or 120 every few seconds, with a backlog each time.

The budget is what the cache holds, less the excess of resident memory. Evicted slabs stay resident until the allocator purges them, and a small excess is
not purged. So ten times a second the same few megabytes were found again, and evicted for again, on the loop. Free pages now count against an excess. They
do not count as room to grow into, or every tick would end in a purge.

| two nodes of one cluster at the same moment, 70,000 a second each, multiplexed, one run of 28 s | before | after |
| --- | --- | --- |
| p99 | 422 ms | 14 ms |
| the worst second's | 491 ms | 40 ms |
| disk reads a second | 18,600 | 17,700 |

The cache then stayed between 178 and 187 MB. Profiles had not shown this: it adds little time in all, and only a series in time has the pattern.

## Size, and compression

A model of the cache replayed one node's share of `game`: its reads, and twelve nodes' writes. Misses for each operation:

| 165 MB unless said | `game` | Zipf 0.6 | 1% cold | 80% writes, fast turnover |
| --- | --- | --- | --- | --- |
| S3-FIFO | 0.144 | 0.228 | 0.062 | 0.147 |
| with 190, 230 and 400 MB | 0.132, 0.121, 0.106 | | | |
| half of it compressed | 0.135 | 0.194 | 0.052 | 0.145 |
| uses weighted by size, leaving probation at two | 0.140 | 0.213 | 0.053 | 0.139 |
| **the same at three** | 0.135 | 0.197 | 0.052 | 0.144 |

Three quarters of `game`'s misses are first uses, which no cache avoids; we had guessed that memory was the main lever. More ghosts made
it worse, and a smaller spare queue changed nothing. The weight is relative to the cache's own mean size, so no size is built in.
Reads by clients and by apply were not told apart: a miss costs the same disk read in both.

On a real node of 256 MB with a million players, at 60,000 operations a second of which 52% wrote; one run each, of 14 s after 36 s, on a busy machine:

| disk reads, and microseconds of CPU, a command | `game` | Zipf 0.6 |
| --- | --- | --- |
| slabs, S3-FIFO | 0.154, 23.9 | 0.221, 23.6 |
| **slabs, weighted by size** | 0.152, 22.2 | 0.197, 22.5 |
| and a third of it compressed with LZ4 | 0.147, 24.2 | 0.212, 23.2 |

The CPU figures are within this machine's noise, and the cache's size moved between 149 and 173 MB. Compression gained nothing that we could
see, so the commit "Keep records that leave the main queue compressed" was taken back. In shorter runs, slabs and weights together
took the cache from 160 to 172 MB, and reads from 0.172 and 0.177 to 0.165.

## The spare queue

The last queue, of written records that can be dropped at once, was a quarter of the cache, and is now an eighth. It had filled with records that
failed their probation. We replayed `game`'s keys through a model of the cache:

| misses a second | `game` | Zipf 0.6 |
| --- | --- | --- |
| as it was | 29,600 | 48,500 |
| **failed records only fill what room is left** (6bc0e13) | 26,300 | 41,300 |
| and large records need more uses to stay | 24,700 | |

## How far a policy can go

We recorded every record that a node's committed transactions touched, with a million players and 52% writes, which is one node of twelve: 5.7 million
commands of `game`, and 5 million with Zipf 0.6. Models of 170 MB replayed them. Misses for each command, in the second half:

| | `game` | Zipf 0.6 |
| --- | --- | --- |
| as it was | 0.140 | 0.224 |
| with 200 MB; with 300 | 0.132; 0.117 | |
| item headers of 16 bytes, not 32 | 0.138 | |
| four times the ghosts, and two uses to leave probation | 0.131 | **0.239** |
| twice the ghosts, three uses | 0.135 | 0.227 |
| **twice the ghosts; one that returns starts probation with two uses** | 0.134 | 0.223 |
| decayed counts for each byte, a million remembered, the worst of 12 samples evicted | 0.127 | 0.211 |
| a cache without limit | 0.101 | 0.133 |

The fourth row was committed on the strength of the first trace alone, and replaced when the second showed it to be fitted to the skew: a ghost went straight to the main
queue whatever its size. The best policy gains 5% more, for twelve cache misses at each eviction and a clock in each item, so it was not built. A request is 1.9 commands,
so a warm node makes 0.27 disk reads a request by the model; a real one made 0.28 to 0.31. The 0.42 of short runs is a cache that is still filling, which takes 30 s.

Giving the cache half of the headroom would save 3% of the misses, and was not thought worth a kill. Writes cause 46% of the misses, on every node. Two ways to spare those
were considered and not built. `SET` needs the old record's size and deadline, so writing blind needs those counts to be put right later, equally on all nodes. Or the node that takes a write could
log the cold record that it read, which would spare perhaps a third of all reads, and add about 45% to the log's bytes, which set the leader's tail.

## Huge pages

Tried three times, because the profile keeps pointing at them: prefetch instructions themselves stall, as they do on a page walk.

| trial | result |
| --- | --- |
| turned on in the allocator, 12 machines | 641,000 a second against 608,000, within the noise; only 32 MB stayed huge, since giving memory back splits them |
| one machine, closed loop | 474,000 against 480,000 |
| 12 machines at a million a second; purging off, and 210 MB of each running node's heap collapsed into huge pages | the loop's user time was 0.35 of a core before and 0.35 after |

Presumably the hosts back their guests with small pages. They also make resident size harder to steer, so they stay off.
Most slabs [now lie in huge pages](huge-pages.md).
