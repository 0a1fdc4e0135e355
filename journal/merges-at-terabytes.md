# Merges at 3 TB

**The problem.** A store counted as quiet, and merged everything at a tenth of garbage, if ten seconds' writes were under a hundredth of that garbage. At 3 TB that is always so.
Merges also ran on one core, and began again after a restart.

Nobody has the disk for this, so `merge_policy_test.cc` runs the real policy on a model: 2.4 TB, 150 MB every ten seconds, for a month. These are the bytes written for each byte taken in.

| runs in a merge, and most runs | even writes | nine in ten to a tenth of the records |
| --- | --- | --- |
| 8 and 12, always quiet, as it was | 14.1 | 12.3 |
| 8 and 12, quiet only under 1.6 MB/s | 8.0 | 6.4 |
| 16 and 24 | 5.9 | 4.5 |
| **24 and 48** | 5.2 | 3.8 |
| 100 and 200 | 4.0 | 3.1 |

We had expected the second row to be enough. But such a store is 16,000 batches, so with merges of 8 each byte is copied four times before a merge of everything, which costs more than 2 by itself.
Under 4 with even writes needs about 200 runs, or more garbage than the disk has room for. We took 24, and only for stores of over 128 GB, since each run costs every lookup a load from memory. That cost was not measured.

**Restarts.** The manifest already showed a merge that was broken off: a run that ends below the floors of those under it. The store now takes that run as the output again, and needs no new field.

**Cores.** Up to three wide merges run side by side when they have to hurry. One merge still has one core, which is enough: the model's store merges about 60 MB/s.
