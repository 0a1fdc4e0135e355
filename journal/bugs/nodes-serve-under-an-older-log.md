# Nodes served under a log that lacked their entries

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

The case `consensus/nodes-refuse-older-log`: all replicas were put back to earlier disks while the nodes were paused. The nodes then served side by
side, two with 1,000 increments and one with none, and `status` saw no problem.

## Cause

A node was called forked only if its last entry was of an *earlier* term than the log's. But the older log recovers into the same epoch as the real one once did.
So the node merely looked a little ahead. Worse, once that log has grown past the node's position it "holds" the node's stamp, with another entry under it.

## Fix

The case itself now ends sooner: the log [waits for half of the nodes](former-set-takes-up-the-log.md). For when those have gone back too:

- A replica does not offer a place to a member whose entry of the present term it lacks, and the leader says that it is forked.
- The node's bookmark has always had the entry's time. The log now compares it: exactly for entries in memory, and otherwise with the times of
  the term's first entry and of every 1,024th.

| how to tell two uses of one epoch apart | verdict |
| --- | --- |
| a random step between epochs | Right only by chance, and 32 bits run out |
| epochs from the wall clock | A former set would always outrank the real log, and one wrong clock would use up the range |
| read the entry from disk for each `Hello` | Exact, but a disk read several times a second for each node |
| **the entry's time** | Chosen. No new field, and it works for older nodes |

It cannot see a fork below the log's base. Such a node needs a peer's copy anyway, so nothing mixes.

## Tests

`FormerLog.ANodeDoesNotServeUnderAShorterLogOfTheSameTerm` and `ANodeIsRefusedByALogThatHasOtherEntriesUnderTheSameStamps`.

## Cost

About 50 bytes of memory for each 1,024 entries. While the other log is shorter only its leader can be sure, so the node waits and warns, and does not stop.
