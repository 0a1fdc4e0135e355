# Writes that work off a cold queue waited for the disk one by one

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** A pipeline of 1,000 `XREADGROUP ... COUNT 1` on cold entries of 10 KB, with `--read-delay-ms 5`, ended in `INDOUBT`. Trying other commands in the same way found more: 500 in a row took this many disk waits.

| command | before | after |
| --- | --- | --- |
| `XREADGROUP ... COUNT 1` | 508 | 37 |
| `XADD ... MAXLEN`, exact or with `~` | 505, 515 | 20, 46 |
| a script that calls `LPOP` | 503 | 14 |
| `ZREMRANGEBYRANK z 0 0` | 1,006 | 20 |
| a script that calls `ZRANGE z 0 0` and then `ZREM` | 1,008 | 361 |

**Cause.** Each learns its page from the one before it. Running them dry together helps only commands that can go on without the page, which plain pops can. Reading inward from a list's end leaves out pages of one item, since they may be huge.

**Fix.** It is in the tree, for any command. When the write whose turn it is misses a leaf, its neighbours are remembered in a small table. The third miss in a row reads 4 leaves ahead, the next 16, and then 64. Pages of one item go through the queue for
huge ones, and no more are asked for than that takes at once. Nothing is charged, so no outcome changes and no behaviour version is needed. `ZREMRANGEBYRANK` is also left standing in a cold run, as `ZPOPMIN` is, which does the same.

Reading ahead at every cold `XREADGROUP` was dropped on paper: it mends one command, and a stream that is polled seldom would read 64 pages for each that it uses. Reads are left out of streaks, since a range's second run looks just like one.

**What remains.** The last row. Each `ZREM` needs a page of the set's index by member, which lies anywhere, and the member is known only after the script before has run. That is a true chain, so such scripts are [paced](scripts-that-follow-each-other.md).

**Test.** `ColdQueue.IsWorkedOffWithFewWaits`, on simulated time. It replaces a test of real processes that was expected to fail.

**Cost.** 8 KB, and a comparison for each page opened. A streak that ends wastes up to 64 reads.
