# Each try of a large job ended its own preflight

Found by: a tester of memory (a model), on a real node.

**How it showed.** The same `XAUTOCLAIM` over a million cold pending entries got `TRYAGAIN` 29 times in a row, and read the same records in each try.

**Cause.** A node has room for one operation near the work limit, and the log's takes it from any other. Each try first went into the log as an ordinary write. It was charged for its list at once, took that room, and bounced. Its preflight had to give up and begin again.

**Fix.** A write goes straight to an equal one's preflight that is under way and that nobody waits for.

**Cost.** While there is such a preflight, writes from client threads are decoded on the loop.

**Test.** `ResentJob.DoesNotTakeTheMemoryOfItsOwnPreflight`, seen to fail. In the tester's case the fourth try now runs.
