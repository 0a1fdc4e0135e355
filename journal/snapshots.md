# Snapshots that any thread can read

## The problem

Client threads read in phases, for which apply stood still, and long reads had a second mechanism that worked only on the loop. A flush revoked
their snapshot, which a read between two writes cannot afford. [The plan](snapshots-design.md) chose chains of versions, epochs and a sequence number for
each part of the index. Those were built as planned. This says where building it led elsewhere, and what it costs.

## Where the plan changed

| the plan | as built | why |
| --- | --- | --- |
| Published snapshots go by an epoch, and retained ones by a register | A published snapshot *is* a retained one, which an epoch ends | Versions then have one rule, and epochs only free memory |
| A cold read on a thread retains its snapshot | It retains nothing, and runs again on the latest. What it fetched counts if the store has not been written to meanwhile | The offer to the writer needed that rule anyway. Only the loop ever takes a snapshot |
| Eviction passes over a record with a chain | The latest version may go, and the chain stays | A bulk load beside one long read would have filled the cache with new records that the read cannot see |
| A flush or an unread erasure holds the store's runs | The store is told later: by 3 s at most, and not at all under pressure | Reading old runs needs a second kind of load, listing and window. This holds no disk space, and only snapshots that cannot begin again ask for it |
| Each space's size has a chain | A snapshot copies the sizes of the spaces that have records | There are two to six |
| Resting goes | It stays | Without it, writes to other keys would overtake a long `SMEMBERS` again. It is 25 lines |
| The lease is in the snapshot | It is published beside the pointer to the copy | It changes at other moments, some inside a transaction. A reader takes it first, so its snapshot is never older |
| `Removals` are shared as atomics | A read's catalog refers to the live ones, and only the loop checks watches | A survey rolls back what it notes. On shared slots that would undo what apply had noted meanwhile |
| Publish if the node has threads | Publish from when a thread asks, until none has for 4,096 operations | It needs no setting, and a bulk load on many cores edits in place too |

## Wrong turns

- Readers first checked for revocation after each probe. That keeps answers right, but not memory. Once a snapshot is gone, the writer edits in place
  what its reader may still be walking. Revoking now waits for the running reads, which takes microseconds.
- Adopting a record used to enter an absence and then replace it. On one thread nobody saw the gap.
- A slab that compaction had emptied went with its last item only if its class had other holes. With frees put off, it could be lost. It now leaves the counts at once.
- We meant to plant a trusted false miss in the cache's test. But the second probe of a cold read nearly always heals one, so the index has a test of its own. It also shows that an unchecked lookup does miss.

The other planted bugs are found by the test on fibers (no second probe, a free one epoch early, an evicted chain) and by the machine's (a reply before its publication).

## What writes pay

These costs have since [been lowered](cost-of-apply.md).

`snapshot_bench`, on four cores of a machine with a load of 50: nanoseconds of the writer's processor time, three runs. Two readers spin on the same
skewed keys, which is the worst case. The figures include decoding, and in the last two rows the rig's own work for a reply.

| | `SET` | `HINCRBY` | `ZINCRBY`, one board |
| --- | --- | --- | --- |
| no reader | 893, 579, 575 | 624, 630, 685 | 2,302, 2,551, 2,479 |
| readers; published after 32 writes | 1,366, 1,134, 1,038 | 1,021, 1,126, 1,124 | 6,181, 6,307, 6,014 |
| no reader, and each write has a reply | 940, 934, 640 | 1,007, 973, 656 | 3,175, 2,232, 2,494 |
| readers, so each write is published | 2,300, 1,705, 2,285 | 2,655, 2,272, 2,223 | 10,117, 8,833, 9,486 |

A read meanwhile takes 0.3 to 1.3 µs, and a rank 1.2 to 2.1.

**The plan's 0.2 to 0.3 µs was too low, and "publish as often as latency likes" was wrong.** Its prototype had no readers. With them, every line that the writer
fills or frees is in another core's cache. A copy costs 0.5 µs for each record, and a publication about 1 µs more. A node of twelve publishes for a twelfth of the writes. A lone node does for all.

## A lower budget

Evicting and compacting used to run to their end inside the call that lowered the budget. Now that call is given a leeway, a quarter of the node's headroom less what is known to be coming.
Within it, a turn of the loop takes 256 steps of eviction, one slab, and 1,024 versions of a snapshot that has ended. Lowering a full cache from 128 MB to 120, three runs, in µs:

| | longest turn | in all |
| --- | --- | --- |
| at once | 4,539, 4,337, 2,981 | the same, and 2.5 MB are left for later transactions |
| with leeway | **159, 112, 155** | 6,098, 4,685, 6,196, over 114 turns |

## Where the writer still waits

It waits for the reads that are running, never for a disk or a client: when it revokes a snapshot, closes a copy or stops publishing, and when retired memory passes a sixteenth of the cache.
So a reader that loses its core in mid-run can hold up apply, once several megabytes have been replaced.
