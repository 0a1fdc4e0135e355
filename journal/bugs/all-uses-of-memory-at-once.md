# A node passes `--memory` if every use peaks at once

Found by: a review of the manual, which admitted it without a test. Still open.

**How it showed.** For 30 s, one node got writes and cold reads of 10 MB, scripts up to the work limit, digests and large messages, beside 200 clients that read nothing and 600 that were blocked.
With `--memory 128mb` its resident size reached 138 MB. With 256 MB it reached 214, and 250 in a run without the messages and the blocked clients. Each was run once.

**Cause,** by reading. Requests, replies, old versions and an operation's work each have a bound of their own. Only the cache shrinks to make up for their sum, and it keeps a 16th of the memory.

**Where it goes.** `INFO` was read every 10 ms. At a peak of 140 MB the cache had 22, the store's allowance was 14, the entries that waited 10 and the clients' buffers 17. The other 77, such as the program, scripts and the allocator's waste, have no figure.
They are in the budget all the same, since that measures the process. But the cache stood at 16 to 35 MB in the highest samples of several runs, also with a far lower floor. We suppose that running operations held its records, which it cannot evict.

| the cache's floor | peak of each run, in MB of 128 |
| --- | --- |
| a 16th, as now | 127, 131, 132, 139 |
| a 128th | 106, 108, 122, 126, 131, 132 |
| a 128th only while the headroom is in use | 120, 124, 128, 129, 134, 135 |

Up to three runs shared four cores. Neither change keeps the bound, and the lanes of long reads are sized by the cache's budget, so neither was kept.

**Not tried.** One budget from which all of them draw. An operation in the log can neither wait for clients nor be refused on one node alone, so the others would have to give way to it, which they cannot yet do.

**Test.** `test_a_node_keeps_to_its_memory_when_every_use_peaks` is expected to fail.

The case `large-jobs-side-by-side-outgrow-the-memory` passed its 64 MB in two of six runs on the last builds, with 66 and 67 MB, on a machine whose load was 80 to 200 on 32 cores. Seven runs on builds of a few hours before peaked at 52 to 61. Its cause was [holds that add up](holds-add-up.md).
