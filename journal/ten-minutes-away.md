# Ten minutes away: rounds of differences, and donors that are busy

**The problem.** A node that misses ten minutes at 50,000 writes a second on 3 GB should serve again in 15 s. [We had measured four minutes](catching-up-by-what-changed.md), at 17 s, and took ten to be a little more.
It is another case. By then the donors have merged everything, so the node needs a whole copy of 2,470 MB.

Three nodes, a replica and the load shared four cores of a machine that compilers kept full, so the donors were at their limit. In one run the copy took 10 s, and the node then applied the log for 88 s, until after the load had ended.
In another the copy itself made little headway until then.

**The roofline.** A copy costs the donors about 1 s of processor time for each GB, and the receiver 1.3, so 3 s would do. The log that comes during a copy of T seconds takes T × b / (1 − b) to apply,
where b is the share of its time that a cold node needs to keep up. At b = 0.7 that is over twice the copy, and at 1 it never ends.

## Rounds

| option | verdict |
| --- | --- |
| Slow the others' writes, as on small data | At 3 TB that would be for many minutes. Not built |
| Install the copy, notice that the replay is slow, and fetch again | Noticing takes 4 s, and the store's index is loaded twice. Not built |
| **Ask the same donor for a newer checkpoint, and fetch the difference, while the rounds get shorter** | It is the last step of a copy from several donors, repeated |

At 35,000 writes a second the rounds took 30.2, 4.7, 1.4, 0.9 and 0.7 s, for 2,480, 148, 52, 15 and 14 MB. The node served 4 s later, though its donors themselves hardly kept up with that load.
Each round costs one donor a checkpoint. If that donor is gone, is slow to offer, or has merged the erasures away, the copy ends with the checkpoint that it has. The kept log's files that the copy covers are removed unread.

## The donor's rests

Three rests multiplied:

1. After each 256 KB it rested for eight times the loop's lateness, up to 40 ms. So a loop with long turns gave 6 MB/s, though sending a chunk takes it about a tenth of a millisecond.
2. Its reading thread gave way like a merge, which leaves it a sixth of a busy core.
3. It then rested for as long as the reading had taken, with those rests and the wait for the loop counted in.

Now it rests once: for the longer of the reading's own time and eight times the lateness, and the latter is at most 1.2 ms a chunk. A loop whose turns take over a millisecond anyway gets readings of 1 MB.
The price is that a donor at its limit gives up to a tenth of its loop, where it gave next to nothing.
Copies for release 0.4.0 decode every record, so they still give way, and still rest for up to 40 ms.

## On a quiet machine

An empty node joined two donors that took 50,000 writes a second on a million players, which is the same whole copy. Each had 2 cores and 256 MB, with one replica and `make build` of b213104f. The older code was not run there.
It served after **24**, 11.8 and 12.4 s. The first run came straight after the load, and its host was busy. In the other two the donors' write p99 was at most 13 ms in each second of the copy.

Between runs we killed every member and deleted the third node's directory. Both times, one of the two donors was then not seen to serve within 50 s, though both served by the next run.
We guess that the first one's checkpoint was older than the log's start, so that it needed the second, which was started only afterwards. Its log was not kept, and on little data it did not recur.
