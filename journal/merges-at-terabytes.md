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

## Can even writes get under 4?

A byte is written once in its batch, about twice on its way up, and then pays for the merge of everything: the live data over the garbage that it frees. That garbage is half the data on a disk of 6 to 7.5 TB, and as much as the data from 12 TB on.
A copy of the model gave these for even writes, with the mean number of runs in brackets. It leaves out that the newest thirtieth of a store is merged by itself.

| | 6 TB | 10 TB | 12 TB |
| --- | --- | --- | --- |
| **as it is** | 5.2 (29) | 4.4 | 4.3 |
| merge only at 48 runs, and then the newest of about one size | 4.8 (34) | 4.2 | 3.9 |
| the same at 96 runs | 4.3 (64) | 3.9 | 3.5 |
| as it is, with a checkpoint a minute | 4.5 (24) | 3.8 | 3.7 |

None reaches 4 on the smallest disk, and none was built. They save 5 to 13 MB/s of 78. More runs cost every cold read, and rarer checkpoints cost every restart. With nine writes in ten to a tenth of the records, the policy as it is gives 3.8, 3.4 and 3.4.
