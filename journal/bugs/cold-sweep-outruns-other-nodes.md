# A sweep of cold keys held up the nodes that read a little slower

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** `ColdWork.ColdKeysThatExpireTogetherHoldUpNobody` failed after a change to merges: a write waited 142 ms on a disk of 50 ms. Tried on
other seeds, it failed in 2 of 12, once with 600 ms.

**Cause.** Every node reads a sweep's keys ahead, and one proposes it the moment that its own reads are done. A node whose runs lay a little less
well got the sweep first, and its apply waited for the rest of the reads.

**Fix.** After a cold sweep's reads, the proposer waits half as long again. The test then passed on all 16 seeds tried.

**Cost.** Cold keys that expire together are removed at two thirds of the rate. They are hidden from their deadline on, as before.

**Not taken.** Having all nodes say when they are ready, as for surveyed writes: each sweep would cost a message from every node.

## Keys that come due meanwhile

That test was said to have failed once more, with 124 ms, which is also the figure of a run from before the fix above. It passed on 300 seeds. But its keys all expire within a few milliseconds. Spread over 4 s, as real keys are, they held up writes
for 320 to 450 ms on every seed of 16.

**Cause.** A node read the keys that were due within 50 ms. Reading them took longer, and the sweep then took all that had come due meanwhile, unread. And after a dry run that found nothing cold it made none for 100 ms.

**Fix.** It looks 150 ms ahead, or 1.5 s while its reads take over 25 ms. Writes then waited 51 to 64 ms, which is one read of an index page. The first try looked ahead by a multiple of the time spent reading. Then each node read other keys, and one that had read fewer
than the proposer stalled at every sweep: up to 700 ms. `ColdWork.NorDoThoseThatExpireOneAfterAnother` shows it.

**What is left.** A node whose cache cannot keep 1.5 s of expiring keys, beside one that can, still reads them in the sweep. The simulator's caches of 64 KB do that, and held writes for up to 0.85 s on a disk of 50 ms.

## A node that reads much more slowly

The first test failed again after another change to merges, with 192 ms. The node with the duty read a sweep's keys in 306 ms, and the others in 506 and 650. So half as long again was not enough, and a slower node could take the sweeps only once it had stalled.
Twice the slack gave 137 ms, and would only have moved the edge.

**Fix.** A node that has read for 100 ms says so before the sweep comes, which gives it the duty. Another takes that from it if it still reads a quarter later, and so on. The proposer waits half as long again, so it hears of any slower one in time.
That is a few messages from each node for each slow sweep, and none otherwise. The three tests of cold sweeps had failed on 2 of 24 seeds, and then failed on none.
