# Purging deleted values

A game has to erase a player on request. `DEL` hides a value, but its bytes stayed in the members' files for as long as chance had it. [The guide](../docs/guide/erase-a-player.md) says what `lockstep purge` promises, and what it leaves.

## Where dead bytes were

| Files | What a purge does |
| --- | --- |
| Tables, with old records and erasures | One merge of all runs, after a checkpoint |
| Spare tables, and the old ends of reused ones | None is reused meanwhile, and all are removed |
| Tables that a dump or a peer's copy holds, and overflow files | Waits until they are gone |
| The names of hot records | Removes them, and forgets those in memory |
| A catch-up's tail, and partial copies | The node answers only once it serves. A store that is opened anew is purged anew |
| Segments of the log, with recycled and spare ones | Begins a fresh segment, trims, and removes all older files |
| Manifests, the log's saved state, crash notes, the spool | Nothing: they hold no values, and the spool has no name |

| Live records | What a purge does |
| --- | --- |
| Pending changes and separators of trees | Flushes the changes, and cuts the separators anew. Pages have no slack |
| Dropped spaces and collections, and expired keys | Waits for their sweeps |
| Replies and ids of `ONCE` | Drops the replies, and keeps what is needed to say `STALESEQ` |
| Staged parts | Nothing: they go with their write, or when their node joins or leaves |
| Scripts, and the names of watched keys | Nothing: they are live. The guide lists them |

## The design

One signal of behaviour 6 starts the cleaning of live records, which goes on in ordinary sweeps. So it is the same on every node, and a node that was away does it in its replay. The rest is each member's own, by its ordinary means: checkpoint, merge, trim.

The tool only asks each member, again and again, whether it is done with everything up to a position. It keeps no state that matters, so it may be killed. A member says yes when a listing of its directory, followed by a sync, shows no old file. Members keep no progress on disk either: one that restarts does its share again. That wastes work after a crash, and spares a format and its recovery.

A replica trims no further than every node's checkpoint, any tool that follows the log, and what Raft allows.

## What went wrong on the way

- A key that was renamed in every sweep kept the listing from ever going on. It now goes on beside a few unfinished values.
- The store tried to remove a file only once, and left the rest to its next start. A purge then waited for ever, which the simulator found in one seed of 120. It now tries again.
- Sweeps ran back to back. With 1.2 GB (2.2 million keys) on two nodes in tmpfs, at 5,000 operations a second on a busy machine, one purge took 77 s, of which 5 s for the records. The 99th percentile of reads went from 4.1 to 4.7 ms, and that of writes from 5.3 to 15.6 ms. Sweeps are now 8 ms apart. In one run of that, it took 83 s, of which 27 s for the records; over its first 30 s, reads went from 4.3 to 4.2 ms, and writes from 7.4 to 8.5 ms.

The figures for 3 TB are extrapolated from these runs. No purge has been timed at peak load, or on a real disk.

## What a tester found

- **A feed of changes lost its place when its reader was busy for 2 s.** Printing blocks its loop, a replica drops a silent guest, and a purge waited only for guests that were there. A replica now counts a follower for two minutes after it has fallen silent, and for 3 s after it has closed.
  Followers do not name themselves, so one that is back does not end that wait early.
- **Nodes that the cluster has forgotten are not named:** one that was away at a rebuild, and a new one that was dropped before it first served. They are no members, so the guide lists their disks among what is left.
