# Catching up by what changed

## The problem

[The old exchange](catch-up.md) compared every record, so both sides read all their data. On 1 GB a catch-up read 1,880 MB to move 41. A new node took 5 to 8 times
the processor time of a plain copy, since each value was decompressed, hashed, compressed again and merged. At 3 TB that meant 3 to 20 hours.

That file had turned down "send records changed since a position" because every record would need a version. It does not: a store's runs are already sorted by age.
So each run now has an interval of positions, and one request asks for a range of keys as changed since some position.

## Choices

| question | chosen | instead of, and why |
| --- | --- | --- |
| What travels | Records as they lie on disk, still compressed. The receiver makes blocks and the index | Whole files carry up to half garbage, and tie a copy to one donor. Tables that the donor finishes would put the work on the node that has clients. Neither was built, since records came to 1.3 times a plain copy's processor time |
| Where they land | In a closed store, of which only the manifest is read | An open one would load 14 GB of index twice, and its merges would have to work around ranges. The price is that nothing is merged during a copy. If the changes do not fit beside the old data, the copy starts over from one donor |
| Donors' positions | Each donor's own. The newest gives one last difference | The old way had all stop at one entry, by a timer, and lost those that missed it |
| A bad block | The table is left out, and its range set back to the start of its run's interval | We first planned holes in runs. But one table of a small run spans all keys, so a hole costs everything. Going back in time needs no new mechanism |
| The upgrade | No history, and the old exchange with one donor, until behaviour 4 | A node must be able to go back to 0.4.0, which reads only format 1. Slices, shares and sums of groups are deleted |
| The brake on writes | Kept | A donor still holds one snapshot for a whole attempt. If it has to hang up, the copy now resumes |

**Erasures.** A key can come and go between two of a donor's writes, while a peer makes its last checkpoint in between. So a batch now keeps erasures that hide nothing.
The plan was to drop them only in a merge into the oldest run. That failed twice. They counted as live data, so keys with long names could fill a disk; they now count as garbage.
And tiny keys beside large values took 753 KB of index where a test allows 524. So other merges drop them too once they are many, and raise the store's *horizon*. A peer from before it gets a whole copy.

**Recent runs.** A merge took the newest runs with it, so a merge of everything would have turned any absence into a whole copy. The newest thirtieth of a large store is now merged only with itself.
That is switched off while writes pass through so much in ten seconds, as on 3 GB at full load, where it would add runs and gain nothing.

**What is no longer repaired by the way.** The old exchange made any store right. The new one trusts the old checkpoint, so we listed the ways in which that may not be an ancestor of the donor's:
another cluster (a mark has the id), a rebuilt log (it has the term), a skipped operation and an operator's choice (they raise the horizon), and a doubted or outvoted copy (nothing is kept).
Drift that no audit had yet found survives a catch-up, until the audit's range comes to it.

## What the tests found

`RandomCatchUps` runs real stores through deletions, dropped spaces, power losses, bad blocks and donors that were receivers. Its fourth seed gave a wrong copy: opening a store forgot its runs' intervals.
Every hand-written case and every simulated cluster had passed. Thinking about that seed found a second fault. A space that the donor has nothing of is voided at the receiver, with its erasures,
so the receiver must take over the donor's horizon. As a planted bug, a merge that does not raise the horizon fails the same test within a second.

## Results

One run each, on a machine with a load average near 60.

| | before | after |
| --- | --- | --- |
| disk traffic when 2% of 500 MB changed | both sides read everything | 25 MB |
| processor time of a new node and its donor, in plain copies | 5 to 8 | 1.3 |
| a new node with 3.6 GB, from one busy donor | 100 s | 24 s |
| a catch-up there, after one write for every 100 keys | 68 s, 96 MB | 4.2 s, 191 MB |
| three nodes on three cores, 3 GB, 52,000 writes a second, one paused for 60 s past a short log | | serves after 9.7 s: 4.2 for 291 MB, and 4.7 for the log meanwhile |
| the same, paused for 240 s | | 17.1 s: 9.5 for 618 MB, and 6.7 for the log |

The catch-up moves more than before, probably because it takes whole runs, and the receiver's position may lie inside one.

The goal of 15 s after ten minutes is not met on those three cores, where the donors gave 65 MB/s together. It was not tried with two cores for each node. Next we would shorten the donors' rests,
and fetch a second, small difference in place of applying the log with a cold cache.

## At 3 and 30 GB

Do the costs grow as designed? A development build of d6aa59b1 ran one replica, one donor and one receiver on three cores of a busy machine, in tmpfs, with 256 MB of memory for each 3 GB.
There were 1 and 10 million strings of 3,000 bytes, a third of them random. Before each catch-up the receiver was stopped and removed, and 100,000 random keys were overwritten, which is 105 MB compressed, in a log of 64 MB.
No client ran during a copy. Reads are the process's `rchar`, which leaves out those through io_uring.

| | the donor reads, MB | sent | the receiver reads | the donor's processor, s | the receiver's | serves after, s |
| --- | --- | --- | --- | --- | --- | --- |
| 3 GB, a new node | 1,105 | 1,053 | 3 | 1.02 | 1.33 | 1.5 |
| 30 GB, a new node¹ | 11,336 | 10,530 | 30 | 12.84 | 23.85 | 21.7 |
| 3 GB, three catch-ups in a row | 539 | 511 | 9 | 0.52 | 0.71 | 0.8 |
| | 128 | 105 | 11 | 0.11 | 0.15 | 0.2 |
| | 130 | 108 | 12 | 0.22 | 0.24 | 0.6 |
| 30 GB, the same | 135¹ | 105 | 60 | 0.16 | 0.21 | 0.3 |
| | 281¹ | 210 | 62 | 0.26 | 0.35 | 0.5 |
| | 129 | 105 | 63 | 0.11 | 0.17 | 0.3 |

¹ The donor was still merging, and its figures include that.

A whole copy's bytes grow with the data, and a catch-up's do not. Only the receiver's reads do, by about 2 MB for each GB, presumably for the index that any start loads.
Two catch-ups of six moved two and five times what had changed, probably because a merge had joined runs from both sides of the receiver's position.
The new node's processor time grew 18 times for 10 times the data. That is one run, and it was not traced.
