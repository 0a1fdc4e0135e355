# What limits large values

**The problem.** Row `saves` reads and rewrites values of 20 to 280 KB at about 10,000 a second on two cores, where an unsaved Valkey does 40,000.
The plan was to compress each value once, keep those bytes to the disk, and let merges move a pointer. **None of that was built,** because we first measured what it could gain.
All runs were on a busy machine, with the files in memory.

| share of the node's processor time, in one profile | |
| --- | --- |
| sending and receiving | 20% |
| merges | 17% |
| compressing for the store, and writing that | 13% |
| copies on the loop, in nine places | 7%, none over 1.4 |
| compressing for the log, and undoing that | 4% |
| checksums | 3% |

A busy loop already leaves most of the log uncompressed, so compressing once would save 4% here. A cluster would save the store's share on all nodes but one.
Letting 256 MB of garbage wait, which spares most of the merges' copying, gave 14.1 and 14.9 thousand against 12.4 and 13.0. Files of values would need their garbage collected too, so we expect no more of them.
With 4 GB of memory the rate did not rise. In nearly every run the loop was 90% busy.

Valkey's rate would leave 50 µs an operation on two cores. The sockets alone took 39, as each value also goes to the log and comes back.

## What was changed

**The second core was idle.** Every connection now and then waits for room in the log, which only the loop can do, and one that needs the loop often stays there.
So a full log gathered them all on the loop, which kept the log full. A connection now goes straight back after such a wait, if its write has 16 KB or more.

**Garbage may wait,** up to one second's writes, the node's memory and a 32nd of its disk. [We had turned that down](long-strings.md#the-way-of-a-large-write), as it doubles the space that little data takes.
But that space is bounded, and comes back when the writes end. Old tables are now also written over, where they were removed.

| three runs of 5 s, by turns | thousands a second | KB written for each write | MB of files removed a second | read p99, ms |
| --- | --- | --- | --- | --- |
| before | 9.3, 7.8, 8.5 | 63, 58, 57 | 133 to 172 | 8.5, 9.3, 8.8 |
| garbage waits | 8.3, 9.5, 8.9 | 49, 47, 51 | 14 to 34 | 10.0, 8.5, 8.3 |
| and connections go back | 10.2, 12.4, 11.3 | 48, 44, 45 | 3 to 17 | **14.2, 10.0, 10.9** |

Later checkpoints alone gave 11.6 and 10.2 against 12.4 and 13.0, and were dropped. A real disk was not tried, nor row `heavy` afterwards. Before, that had 44,000 against Valkey's 72,000 in one run, with over half of its time in sockets.

[A later round](cost-of-the-disk-tier.md) changed the rule for garbage again, and timed both rows on a quiet machine.
[The next](writes-wait-for-merges.md) found that writes waited for merges.
