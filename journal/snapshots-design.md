# Snapshots for readers on many threads: a plan

[snapshots.md](snapshots.md) says how this was built, and where it proved wrong. It starts from [the split of the transaction](transaction-parts.md).
The figures come from throw-away
prototypes on three cores of a machine with a load of 60 to 90, in processor time. Trust their ratios more than their sizes.
What is only reasoned is marked so.

## The problem

Client threads read in [phases](threads.md), for which apply stands still, and only hot, lone reads. On six cores the loop spends 60% of
its time on that lock. Long reads use [a second mechanism](versions.md), which works only on the loop. We want one: any thread reads a
published state while one writer goes on, and nobody waits.

## The shape

| word | meaning |
| --- | --- |
| *publish* | The writer makes all that it has committed visible under the next *snapshot number*. It does so at the end of each entry or slice, before any reply or invalidation leaves, and just before a write that a connection's read must precede. |
| *snapshot* | That number, with the log's time and version, the catalog, the map of spaces and the lease. It is immutable, and one atomic pointer leads to the latest. |
| *epoch* | What a thread announces while it holds pointers into the cache. That lasts for one run of a read, so microseconds, and never over a wait. |
| *retained* | A snapshot whose number a reader has registered, to come back to after a wait. It keeps versions, and no pointers. |

Epochs keep memory safe, and retention keeps answers right. They must be two things. If a reader that waits 5 ms for the disk held an
epoch, it would keep every evicted record and every version in between, and not only the versions that it sees.

In the code this is one new subclass of `cache::Snapshot`, which replaces `SharedSnapshot` and then `RetainedSnapshot`, and a second
`Fetcher` for client threads. `DirectWrite::may_edit` and `Write::install` change. `Read`, `ReadSet`, `WorkMeter` and the commands do not.

## The index

An erasure shifts cells back, so a reader can pass a key as it moves. That false miss would read stale data from the disk.
The prototype had `HashIndex`'s layout: 1,024 parts, 60% full, without items or resizing. One writer erased and inserted as fast as it could, and two
readers looked for keys that were always there. Three runs each, in ns.

| option | probe, 157,000 keys | erase and insert | probe, 1.26 million | erase and insert | false misses |
| --- | --- | --- | --- | --- | --- |
| as today, with atomic cells | 14-21 | 77-114 | 31-40 | 141-207 | **4 in 538 million** |
| **a sequence number for each part, looked at again only after a miss** | 21-25 | 98-107 | 33-47 | 149-313 | 0 in 411 million, with 1 retry |
| tombstones, and a new part when they reach an eighth | 31-38 | 155-167 | 45-58 | 207-344 | 0 |
| a spin lock for each part | 32-48 | 188-243 | 60-68 | 306-531 | 0 |

Take the sequence number. A hit needs no check, since the reader compares the name. Only an erasure makes the number odd. A reader that finds
it odd after a miss tries a few times and then hands the read to the loop, so that a writer who has lost its core makes nobody spin.
A false miss is so rare that no test would meet it by chance, so the simulator must force it (below).

- A `Part` stays at 16 bytes: its size goes into the top 20 bits of the cells' pointer, as a tag does in a cell, so that one load gives both.
- `resize` and `split` build new arrays, swap the pointer and retire the old ones. They bump the number too, since an old array lacks later keys.
- `spaces_` becomes an immutable map in the snapshot, copied when a space is made or dropped. A script can make spaces by the hundred thousand, so copy it once for each publication.

## Versions

The writer copies a record at its first change after a publication, and edits that copy in place until the next. [versions.md](versions.md) turned this
down for its cost, without a figure. Here is one, from the real write path with `may_edit` changed and with frees put off by two publications. It used 200,000 keys of
Zipf-like popularity. Medians of five, in ns for each write. The board's runs ranged from 1,900 to 3,600.

| write | in place | published after each write | after 16 | after 256 | bytes retired by each write, at 16 |
| --- | --- | --- | --- | --- | --- |
| `HINCRBY`, a hash of 290 bytes | 584 | 806 | 806 | 809 | 275 |
| `ZINCRBY`, one board of 200,000 | 2,080 | 2,398 | 2,357 | 2,627 | 3,303 |
| `SETRANGE`, a string of 30 KB | 665 | 1,911 | 2,080 | 2,746 | 30,378 |

So it costs 0.2 to 0.3 µs of the 2.6 to 3.4 that a hot write takes on the loop, and readers on other cores will add misses that this lacks. We had guessed that large batches would pay it back.
**They do not.** At 256 the copies fall by 22 to 57% and the time does not, probably since each goes to memory that has left the processor's cache. So publish as often as latency likes, and reuse
retired cells soon. Small edits of large values cost three times as much. If that matters, cut strings into smaller pieces under a new behaviour. With no
client threads and nothing retained, keep editing in place.

Where the chain lives (reasoned):

| option | verdict |
| --- | --- |
| a number and a pointer in each item | 8 to 12 bytes more on a header of 32, for all records, when few have a chain |
| a number in the header's 24 free bits, and a side table | The number wraps in minutes, and the table is a second concurrent index. |
| **a flag in the cell, which then points to a small node: `{item, first snapshot, older node}`** | It costs nothing for the other records. Chosen. The flag takes one bit of the tag, which leaves room for 400 million cached records. |

A reader walks to the first node that is no later than its snapshot. The writer keeps the nodes in a queue by age. When no snapshot in use lies in a version's
interval, it unlinks and retires that version, and when one version is left that all can see, it points the cell at the item again. `History::remove` has that
logic today. So a retained snapshot keeps at most one version of a record. The oldest node may say *absent*, for a record that was created.
A space's size gets a chain in the same way, in place of the map that each `RetainedSnapshot` copies.

Readers look at `loading`, which shares a byte with `queue` and `credit`, so it moves to one of the free bytes. `earns_a_pass` must clear `uses` atomically.

## Epochs, eviction and compaction

Each thread has a cache line in which it writes the snapshot's number before a run, reads the latest again to see that it is unchanged, and writes 0 afterwards.
With three threads that takes 6 ns, where a shared count of references takes 49 to 54. The writer reads the 16 lines at each publication.

`Item::destroy` becomes `retire` for all that the index has pointed to. That matters even for an unchanged record, since `Heap::free` writes its list of holes over `hash`.
Private copies that were never installed are still freed at once. An idle writer must publish all the same when retired memory waits, or it would never be freed.

- **Eviction** passes over a record that has a chain, as it does over a pinned one. It counts retired bytes as gone already, or it would evict everything while it waits for them.
- **Compaction** copies an item, swaps the cell and retires the old one, with no node, since the contents are equal. The slab is freed with its last item, so `compact` too counts what is on its way.
- **`fit_memory` inside a transaction** can no longer get memory back at once. Keep the retired bytes of two publications as headroom.

## Cold records, and the store's runs

The first idea was to put the store's runs into the snapshot. **That alone is wrong.** Let a record be changed before snapshot S and not yet spilled. It is spilled and
evicted after S. A reader at S misses, looks in S's runs, and finds the value from before. Putting off eviction until every snapshot's runs have the record would
mend that, but then one slow reader stops all spills, and holds the disk space of every merge. So read the *latest* runs, as today, like this (reasoned, and to be checked with the simulator):

1. Probe, and miss. The writer publishes new runs before it evicts what they hold, so the runs now have the record's latest version.
2. Take the latest runs.
3. Probe again. A change since S would have left a chain, which stays while S is in use. So after a second miss, those runs have the version of S.

The reader retains S, leaves its epoch, and reads through a `PointReads` of its own into its own buffer. It then runs again from the start, and looks in that buffer
before the index, so each run gets further whatever is evicted. The buffer replaces `Hold` for reads. Afterwards it offers the records to the writer, which takes one only if
there is no cell for it and no spill has ended since those runs were taken. Two threads may read the same record, which is cheaper than sharing `loads_`.

Two writes remove what was never in memory, and today they revoke the snapshot. A read between two writes cannot afford that, since its own connection sends the second.

- `erase_unread` gives the record a node that says *in these runs*, and holds the runs of that moment.
- `drop` retires the `SpaceState` with the runs of that moment. Its unspilled items are in no run, so they may not be evicted while a snapshot sees the space.

Only those hold disk space. `Usage::short_of_disk` revokes their snapshots. A hot scan copies one part under its sequence number. Cold scans stay on the loop, because eviction keeps `Windows` current.

## The catalog

It takes 2,504 bytes and some vectors. Taking today's snapshot costs 0.17 µs without `Removals` and 2.6 µs with them, so copy the rest at each publication, and do nothing cleverer.
Share `Removals` (128 KB) as relaxed atomics. A reader may then see a later value, or one that is rolled back. Both can only fail a watch of a read-only transaction, as a collision does today.
A write that is prepared on a snapshot must have its watches judged by apply.

## Memory, and revocation

Versions count in `used_bytes`, under today's `history_bytes_max`, a quarter of the cache. The worst ordinary case is 200,000 `ZINCRBY` a second, which retire 660 MB a second.
So a thread that loses its core for 10 ms inside an epoch holds 7 MB. Nothing can be freed under it, so at the bound **the writer waits**, as it does for every phase today.
A retained snapshot holds no pointers, so at the bound the oldest is *revoked*: the writer sets a flag and unlinks its versions. Its reader looks at the flag on entering an
epoch and again after its run, before it trusts what it saw. It then starts again on the latest snapshot, or on a frozen copy, or answers `INDOUBT` if it had to precede a write.

A read that pauses in mid-run does hold pointers. Such long reads stay on the loop, in their lanes, and pin their open records as now. Moving them
would need their read sets to serve as hazard pointers. Leave that until a profile asks for it.

## What goes

| goes | with |
| --- | --- |
| `phase_lock`, `let_threads_read`, the `aside` calls of sockets, TLS and the backend, `hot_reads`, `SharedSnapshot`, `may_load` | step 4 |
| `History`'s tables, resting, `Item::shared`, `Lane::enter`'s second copy of the catalog, `Removals::copy_slots` | step 2 |
| `Machine::ColdRead`, and in `Hold` all that shares memory among reads (`favoured_`) | step 5 |
| `DeferredWrite` **stays**: it is the prepare stage's private copy. It needs its own heap, and a check that each slot's `original` is still the latest | step 6 |

## The simulator

Today a client thread's step runs whole, at `let_threads_read`. Instead each thread becomes a `Fiber`, and the seam gets `io::interleave()`, which is empty in a real process.
It is called between two cells of a probe or a shift, between the three steps of a miss, on each side of announcing an epoch, and at each link, unlink, publication and retirement. The writer
is the loop itself, so at its points it resumes some readers. Uniform choices would hardly ever stop a reader for a whole spill, so now and then one is parked for thousands of steps.
Poison retired memory when it is freed. Plant five bugs, each of which must be found: no second look at the sequence number, no second probe, a free one epoch early, eviction of a chain, and a reply before its publication.
The simulator cannot show a missing fence, so ThreadSanitizer runs under the history test's load.

## The order

Each step leaves a working node, and is timed against the last.

1. Atomic cells, sequence numbers, `retire` and epochs, with a test of the cache alone on real threads and on fibers. Phases stay.
2. Chains and publication replace `History`, for the loop's own long reads. `history_test` carries over. Reads between writes can use them from here on.
3. The simulator's fibers and planted bugs.
4. Hot reads run on snapshots, and phases go. This is where the 60% comes back.
5. Threads own their connections, and read their own misses.
6. Prepare.
