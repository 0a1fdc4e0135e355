# From 47,000 towards 100,000 pooled requests a second

**Eight work packages should give 60,000 to 78,000. They will not give 100,000,** which needs the redesign at the end. Nothing was run for this plan, and **every saving is an estimate.**
The budget below starts from 0.6.0, and was drawn up before the plain path, edits in place and the background's budget were timed. **None of them showed a gain with pooled clients, so the 1.8 µs under "already built" is not there,** and both rates are too high by that much.

Measurements are marked by source. **[T]** is `where-the-time-goes.md`, and **[D]** the design study of 0.6.0. **[C]** is instructions by `tools/counts.py`, before the plain path.
**[P]** is shares of one `perf` profile of 0.6.0 at 50,000, on a shared machine, at 31 µs a request. So 1% is about 0.3 µs.

## The budget, in µs a request

| part | 0.6.0 at 50,000 [T] | already built | longer turns at 75,000 | work packages (number: saving) | left |
| --- | --- | --- | --- | --- | --- |
| sockets | 15.2 | | 3.6 | 2: 0.9 | 10.7 |
| scheduler, other kernel | 2.1 | | 0.9 | 2: 0.2; 7: 0.1 | 0.9 |
| disk reads | 4.0 | | 0.5 | 4: 0.8 | 2.7 |
| background | 2.7 | 0.2 | | 8: 0.5 | 2.0 |
| cache | 4.6 | 0.9 | | 1: 0.4; 5: 0.8; 6: 0.3 | 2.2 |
| copying, allocating, clocks | 2.2 | 0.3 | | 2: 0.2; 3: 0.4; 5: 0.2; 7: 0.2 | 0.9 |
| apply | 2.0 | 0.4 | | 1: 0.3; 3: 0.3; 7: 0.2 | 0.8 |
| commands | 1.6 | | | 1: 0.3; 6: 0.4 | 0.9 |
| requests | 1.4 | | | 3: 0.7; 5: 0.1 | 0.6 |
| loop and log | 0.9 | | | 2: 0.2; 7: 0.1 | 0.6 |
| **in all** | **36.7** | **1.8** | **5.0** | **7.6** | **22.3** |

The limits held up to 1.73 cores [T], so 22.3 µs is **78,000.** If the code gains half as much, and longer turns 3.0, it is 29 µs and **60,000.** Expect the lower half of that range: the best earlier set of local changes gave 10 to 16% [D].
The 5.0 is borrowed from the prototype, which falls from 24.4 to 19.1 between 50,000 and 75,000 [T]. An overloaded Lockstep did spend only 7.9 on sockets and 0.3 on the scheduler, on another host (`headroom-on-two-cores.md` in 6d7f590c).

## Lay first, in one commit of about 20 minutes

Merge the background's budget before it, since that edits files of packages 1, 2, 4, 5, 7 and 8. Paths are under `src/node/` unless they begin with `common/` or `log/`. A package owns its files' tests and one new journal file.

- `io::Loop::turn_time()`, which at first returns `now()`. It is for accounts and pacing, never for a lease. Package 2 fills it in.
- `Backend::read_plain(step, database, now, thread, reply, waiter)`, which gives done, cold or exit. At first it always exits. Package 3 fills it in.
- Move `Machine`'s reads to `machine/reads.cc` (3), and leave `machine.cc` to 7. Declare what both need in `machine.h` and `member/node.h`, which then belong to 7. `cache.h` belongs to 5.
- `cache::Expected` gains `is_paged`, for 1. `ColdReads::run`, `PointReads::Owner`, `Cache::warm` and `Txn` keep their signatures.
- One table row for each case in `request_rig_test.cc`, so that lower bounds merge cleanly, and cases in `counts.py` for an `HINCRBY` in `MULTI` and for a cold read past 20 runs.

**Every package** passes `tests/test_replay.py` and fresh simulator seeds, and records its own counts before and after. One gain of 2 to 5% is within the noise of a search for the rate.
So judge each by counts and by its functions' share of a profile. Judge the sum by `p50+`, three times by turns, and then by ten minutes.

## 1. Prepare each write once: 1.0 µs, small

- **Cost.** Dry runs were made for 45% of writes, and 1 in 70 found anything. Having none gave 3 to 4% [D]. Preparing is 1,730 of a write's 13,700 instructions [C], and looking keys up twice is 700 (`plain-path.md`).
- **Design.** Decide a plain write's dry run by its key. Make one if the key is paged and either has just been loaded or has lately missed a page. The index of deadlines gets one credit of its own. Keep the lookup's result while the queue is short, and look again only behind a backlog. Then put short `MULTI` of plain commands on the plain path.
- **Deletes** credit by command name for plain writes, and the second pass of `KeyPrefetcher`. **Owns** `machine/apply/` but `applier.*`; `machine/{depths.h,operation.*}`; `storage/cache/{warming.cc,expected.h}`.
- **Frozen:** nothing. Reading ahead decides no outcome. **Check:** dry runs for under 10% of writes, with `apply_wait_us`, `cold_bench` and the board of 40 million no worse. That board is what breaks if dry runs simply go.

## 2. A cheaper turn: 1.5 µs, medium

- **Cost.** Sockets and the scheduler take 17.3 µs [T]. Batched sends, edge-triggered epoll and a cheaper clock gave 5 to 9% as a set, in a patch that is unsafe as written [D]. Clock reads are 2.6% [P]. A turn takes three locks.
- **Design.** Make a turn's sends in one `io_uring_enter`, without blocking, so that all have ended when it returns; plain `send` stays where io_uring is forbidden. Make client sockets edge-triggered, with a list of those not read to the end, which survives a hold and a move. Let one atomic word replace the locks of a turn with no posts. Do not take the patch's TSC clock: a lease must see a pause.
- **Deletes** the mutex on the usual turn, and clock reads for load and idle time. **Owns** `common/io/{loop.h,schedule.*}`; `common/io/linux/{event_loop,polled_socket,shared_sends,socket_meter}.*`.
- **Frozen:** nothing. **Check:** `socket_bench`, system calls a request, and tests of a half-read socket across a move. First profile the prototype with `sockets=epoll` beside the node: it uses io_uring and its own generator, so the true gap is unknown.

## 3. A plain read from socket to reply: 1.4 µs, large

- **Cost.** The server's part is 2,600 of a hot `GET`'s 5,550 instructions (`plain-path.md`), with 7 clock reads [T]. A cold read goes through all of it twice: 11,900 under `Connection::advance` against 5,400 [C].
- **Design.** A new `PlainReads` comes first in `Connection::on_data`. One flag says that the connection is idle and ordinary. If the bytes are one whole plain read, it parses in the receive buffer, reads the clock once after the receive, checks the lease once, and calls `read_plain` into the socket's buffer. A cold read keeps its parsed arguments and resumes there. All else exits before anything has changed.
  It must serve the loop's own connections too, since on two cores they are many. Statistics, `MONITOR`, the slow log, pauses and users' rules are each kept or are an exit.
- **Deletes** for such reads the `Request`, its copy, the `Outcome`, the reply clock and the second parse. Mend the tally that times a command's first 61 calls anew every 50 ms. **Owns** `server/connection/`; `server/{dispatch,home}.*`, `tally.h`, `threads/client_thread.*`; `member/backend.cc`; `machine/{backend.h,reads.cc,plain_runner.*}`.
- **Frozen:** nothing, but the lease is at stake. **Check:** `get` under 3,000 instructions and 3 clock reads; a random exit in the simulator; a paused node in the history test.

## 4. Find a cold record in fewer cache lines: 0.8 µs, medium

- **Cost.** Filters, Elias-Fano lists and `PointReads` have 3.6% [P], and 3,300 instructions a disk read [C], at 0.29 reads a request [T]. `DEFER_TASKRUN` saved about 8% of a bare read (`cold-reads-on-threads.md`).
- **Design.** Each list of runs gets a directory in memory, by space and the hash's top bits, that gives every run's segment and filter side by side. That replaces a binary search and several dependent loads for each run. Bound and count its memory. Then try deferred task work, which needs a ring that ends on its own thread.
- **Deletes** most passes of `pass_filters`. **Owns** `storage/store/{run,run_stack,segment,elias_fano,point_reads}.*`, `bloom.h`; `common/io/linux/ring_reader.cc`.
- **Frozen:** nothing; tables keep their bytes. **Check:** those functions under 1.8%, and `cold8` no slower. Searching the index for a whole batch of reads gained nothing before.

## 5. Build a cold record once, and evict in batches: 1.1 µs, large

- **Cost.** `HashIndex` has 3.7%, `Cache` 3.0% and `Heap` 1.0% [P], of which edits in place have taken some. A cold `GET` makes 4 allocations [T] and four copies. Adopting it takes 2,070 instructions, and `ColdReads::find` and `on_read` 1,700 [C].
- **Design.** The loop lends each thread a bounded stock of slab cells. The thread fills one and answers from it, and the cache links that same cell, under today's rule of `store_writes`. Waits lie in a fixed array. Evict some 32 items at a time, in passes that prefetch, and not a few steps after each write or adoption. The policy stays.
- **Deletes** the shared `Record`, its map, the second copy and `find_space` for each record. **Owns** `machine/cold_reads.*`; `storage/cache/{cache,heap,slab_pool,hash_index,item,shared_snapshot,fetcher}.*`, `eviction.cc`, `queue.h`.
- **Frozen:** nothing. Lent cells must count as memory, and must not block compaction. **Check:** no allocation in `cold-get`, 3,000 instructions fewer, equal disk reads and peak memory, and the test of an overtaken cold read.

## 6. Cheaper edits and descents: 0.7 µs, medium

- **Cost.** A `ZINCRBY`'s trees take 17,000 instructions, and any edit about 500 (`plain-path.md`). They are a fifth of the writes. Trees have 3.1%, and `Write` 1.2% [P]. `search_leaf` and `Tree::route` are a fifth of a `ZINCRBY` [C].
- **Design.** An inline edit for bytes of equal size in a record that is already changed, such as a count in an inner page. Undo goes into a flat buffer. A score's second descent reuses the first one's pages while they share a path. `search_leaf` skips entries by their shared length in a tighter loop.
- **Deletes** repeated opens, and the checks for moves on such edits. **Owns** `storage/tree/`; `data/types/{sorted_set,name_tree,hash,entries}.*`; `storage/cache/{write,direct_write,read,read_set,snapshot,txn}.*`.
- **Frozen: close to it.** Every edit, its order, its charge and its fingerprint must stay, also the charges of opens that are spared. **Check:** `other-zincrby` from 23,400 to 16,000, and replay against 0.6.0 with a large board.

## 7. What each slice and each own write costs: 0.6 µs, medium

- **Cost.** An entry costs 8,500 instructions and 18 clock reads however small (`plain-path.md`); of those `Machine::on_rest` has 4,900 [C], and runs after every slice. An own `SET` takes 26,900 in batches [C] against 10,600 for another node's, and alone makes 31 allocations [T].
- **Design.** A slice only publishes, renews the lease and wakes barriers. Probation, reports and the server's seven polls run on a timer or on a change. Snapshots share the catalog's stable part. Each thread has one ring of writes to the loop and one of replies, which keep the order of a connection that moves.
- **Deletes** the catalog's copy, two buffers a write, and the copies between the two outboxes. **Owns** `machine/{machine,publisher,snapshot,outbox}.*`, `apply/applier.*`; `member/{node,copy}.*`; `server/clients.*`, `server/threads/` but `client_thread.*`; `data/keyspace/catalog.*`; `log/feed/{outbox,inbox,runs}.*`.
- **Frozen:** nothing, while proposals and the encoded catalog keep their bytes. **Check:** `other-writes` alone from 20,800 to 16,000, and under 10 allocations in `own-set`. Count slices a second first: halving the entries gained nothing (`two-cores.md`).

## 8. Less background work: 0.5 µs, uncertain

- **Cost.** 2.7 µs and 28 MB/s; 80% of the seconds with a checkpoint missed, and as many of those over 50 MB/s [T]. A spill takes 60 ms every 1.3 s (`cost-of-the-disk-tier.md`), or 0.9 µs. No profile divides the other 1.8, so take one first.
- **Design.** Give `LocalDisk::overlap` lasting threads, where it starts up to 200 a second [D]. Spread an audit's reading over its ten seconds. Keep a failure count of compression for each space, so that pages which do not shrink are not tried. A faster LZ4 setting was rejected before.
- **Deletes** those thread starts, and the burst after a checkpoint. **Owns** `storage/store/{merger,merge_policy,block,table_writer,table_jobs,cursor,read_ahead}.*`; `storage/cache/changes.h`; `member/auditor.*`; `common/io/linux/{local_disk,paced_job,background_budget}.*`.
- **Frozen:** an audit's range and sum, and the tables' format; all stay. **Check:** `--explain` over ten minutes: seconds with a checkpoint miss no more than others. This package decides whether a rate lasts, so keep it despite its rank.

## What needs a redesign

100,000 needs 17.3 µs. Still longer turns give 2.0, as in the prototype, so **3 µs are missing even if every estimate holds,** and 7.7 if half does. The kernel's 12.4 µs are a floor for pooled clients on loopback [D].
Our serving code would still take 6.0 µs and the background 2.0, where all of the prototype's code takes 3.7. The rest is the price of three decisions, and none fits in a work package:

1. **Physical edits are replicated state.** Charges and the fingerprint follow each edit, so all nodes must make the same ten edits for a score, with an undo for each. Instead price a plain write by its bytes, fingerprint its logical effect, and let it check first and then edit with no undo. That is a new behaviour, beside the old one for replay. About 1.2 µs.
2. **`SET` reads what it overwrites,** since sizes and deadlines are exact at every position. That is 15% of the disk reads, and about 1 µs [D]. A blind write needs sizes that are settled later, at a logged position, and deadlines that tolerate stale entries. It changes the behaviour, the checkpoint, `DBSIZE` and quotas.
3. **One thread owns the cache, and trees are records in it.** Every page is a lookup by name, and every cold record crosses cores. Instead use shards that any thread fills and evicts, and link cached pages by pointers. No format changes, but it rewrites the cache and its snapshots. About 1.5 µs, and it is also the way past one core's writes.

Together they are about 3.7 µs, so 100,000 would be the edge, as it is for the prototype. Take the third first, since it freezes nothing. Do not retry naps, prefetching across connections, a scouting thread, a larger or compressed cache, or another eviction policy: each was measured, and did not raise the rate.
