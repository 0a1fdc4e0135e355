# A sweep of cold keys held up the nodes that read a little slower

**How it showed.** `ColdWork.ColdKeysThatExpireTogetherHoldUpNobody` failed after a change to merges: a write waited 142 ms on a disk of 50 ms. Tried on
other seeds, it failed in 2 of 12, once with 600 ms.

**Cause.** Every node reads a sweep's keys ahead, and one proposes it the moment that its own reads are done. A node whose runs lay a little less
well got the sweep first, and its apply waited for the rest of the reads.

**Fix.** After a cold sweep's reads, the proposer waits half as long again. The test then passed on all 16 seeds tried.

**Cost.** Cold keys that expire together are removed at two thirds of the rate. They are hidden from their deadline on, as before.

**Not taken.** Having all nodes say when they are ready, as for surveyed writes: each sweep would cost a message from every node.
