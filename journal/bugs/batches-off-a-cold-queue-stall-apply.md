# A pipeline that trimmed a cold list in batches stopped every node for seconds

Found by: a tester of data (a model), on the real system. It was worse than in 0.3.0.

**How it showed.** 1,900 pipelined `LTRIM q 100 -1` on a cold list took 4 to 7 s on a disk of 5 ms, where 0.3.0 took 1.4. They got `INDOUBT`, as did other clients, and nodes answered `LOADING`. With no delay at all, 4,000 still got `INDOUBT`.
On simulated time, `ZPOPMIN z 100` proved worse yet.

**Causes.**

1. Every queued write of such a pipeline is scouted on the same state, so all wait for the page at the queue's head, and all are scouted again when it comes. That had ended after 8 waits, and [now went on for 192](script-leaves-its-surveyed-path.md). Worse, those waits
   made each write seem stubborn by its turn, so it was suspended at every miss, and read its pages one at a time.
2. Erasing a range of several pages did not read on inward, as erasing within one page does.

**Fix.** A dry run that asks for nothing new is not counted as a wait, and after 8 such in a row the write is left for its turn. A range erased at the end of an inner page reads the next 64 pages. Neither changes an outcome.

| 400 in a row, in disk waits | before | after |
| --- | --- | --- |
| `LTRIM l 100 -1` | 1,053 | 7 |
| `LPOP l 100` | 125 | 7 |
| `ZPOPMIN z 100` | 2,285 | 11 |
| `ZREMRANGEBYRANK z 0 99` | 1,037 | 11 |
| a script with `LRANGE` and `LTRIM` | 273 | 90 |

The real case now takes 0.7 s with no error, and 24,000 dry runs where it took about 200,000.

**Test.** `ColdBacklog.IsWorkedOffInBatchesWithFewWaits`. **Cost.** A lone removal of a range from a cold collection may read up to 64 pages of each level in vain.

**What is left.** The rows for sorted sets hold only on simulated time, where running dry costs nothing. A second tester found that on real nodes 1,200 pipelined `ZPOPMIN z 40` or `ZREMRANGEBY...` still get `INDOUBT` on a disk of 5 ms, about as in 0.3.0. Each needs 40 pages of
the index by member, and apply stalls at about every second one. We guessed that a rehearsal of 0.5 ms finds too few, and gave it up to 5 ms: dry runs rose two- to fourfold, stalls fell by a fifth to a half, and the errors stayed (one run of each command, on a very busy machine). That was taken out.
[pops-of-many-cold-members-end-in-doubt.md](pops-of-many-cold-members-end-in-doubt.md) has the causes.
