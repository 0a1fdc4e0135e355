# Catching up and repairing by difference

This way of copying now serves only upgrades from 0.4.0. [Catching up by what changed](catching-up-by-what-changed.md) replaced it.

## The problem

Four situations need another node's data: an empty disk, a copy older than the log, a copy that has drifted or is
damaged, and a copy that was interrupted. At 3 TB a full copy takes 40 minutes, to make up for ten.

## Options

| option | moves | why not |
| --- | --- | --- |
| Ship the store's files | everything | ties the protocol to one store, and is a second mechanism beside the difference |
| Send records changed since a position | the changes | every page would need a version, deletions need tombstones kept for ever, and it trusts the old copy, so it cannot repair |
| **Sums of groups of 10, then marks for the groups that differ** | about 1 byte a record, plus the changes | five messages a chunk, so only where records average under 160 bytes |
| **A 4-byte mark for every record** | 4 bytes a record, plus the changes | chosen |

The first two were not built. Marks alone missed the goal of 5% when records averaged under 100 bytes, so groups were
added. `catchup_test` holds both under 5% with 1% changed, on values of 350 and of 24 bytes.

Four bytes collide: with 4,096 records a chunk, all changed, one chunk in 250 holds a false match. So the receiver also
returns the sum of the full hashes of what it kept, and on a mismatch the donor sends the chunk whole.

Both sides read all their data once, however little differs. That is the limit at 3 TB: the time of a disk scan.

## What fell out of it

An empty receiver lacks every record, and an interrupted one has most. So resuming needs no state, works with another
donor, and survives a restart. The receiver writes the differences into its own store as spills, which a crash forgets,
so a whole old state stays in place until the new one is complete. If the disk cannot hold both, it makes a checkpoint
marked as unfinished, which is never served.

## The tail

We first relied on the log to hold the entries after the snapshot "if it has room". With `--retain 4mb` under load it
never has, and the copy would start over for ever. Asking for the snapshot first and the entries second loses the same
race in the time that the donor takes to make its checkpoint. So the node starts to keep the newest entries on its own
disk, and only then asks for a checkpoint that is no older than the first of them.

The first encoding of that tail left out each entry's term, which had been added to the replicated state the same hour.
Nodes built from a snapshot would have had different checkpoints. It was found by reading, while backups were being written.

## Pacing and several donors

At first only the bytes sent were paced, so a donor spent most of a core on a catch-up however little it sent. It now
rests after each chunk, for as long as it read and longer when its loop runs late. That slowed a new node with 3.5 GB from
34 s to about 100 s on a busy machine. To win the time back, up to eight donors make a checkpoint at the same entry and
take slices in turn.

The rests were wrong for small data. On an overloaded machine a recovery with 270 MB took 15 to 17 s, where 15 are
promised, and nearly all of that was the donor resting. A donor with under 512 MB does not rest.

[scaling.md](../docs/reference/scaling.md#sizing-3-tb-on-12-nodes-of-256-gb) has the times, and what a donor's clients see. We had
extrapolated an hour for a new node at 3 TB from the network's speed. The measured rate says that the donors set it.

Fetching from one donor alone looks like a leftover, but donors give no share to another zone, so it is how a zone gets its first copy. Backups use it too.

## Drift

A hash of every record before and after each write would find drift at once, but doubles the cost of touching a tree
page. Instead each write's own bytes go into a running sum, and every 10 s all nodes compare that sum, the checkpoint's
bytes and one range of records. The sum finds a wrong write within one audit. The range finds anything else within a
cycle: 5 minutes for small data, 35 for 3.4 GB. Damage on disk is found sooner, by its checksum, when it is read.

An audit needs the store as of exactly one position. Waiting for a spill to end first would have stalled apply on every
node at once, so the cache can queue a checkpoint behind a write that is under way.

With two nodes there is no majority. We let the first finding in the log win: it may be the wrong one, but the copies
stop differing, and both say so in their logs.
