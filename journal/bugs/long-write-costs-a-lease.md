# A long write put a healthy node out of service

**Found by** the tests of large jobs, which then learned to send again after `LOADING`. A review of the tests took that for the fault that it was.

**Cause.** While all nodes run one operation, they vouch for each other, and so keep their leases. That ends when the first has committed it. Any node that needs 1.85 s more must then stop serving.
Over a job of several seconds equal nodes differ by that much, above all since its own node has warmed its cache by a preflight.

| Option | Verdict |
| --- | --- |
| A longer lease during a heavy write | It would break the promise that no read is over 2 s behind |
| Let the faster nodes commit, and only hold their later writes | They would show the write to readers while others do not, for longer than 2 s. Not built |
| **Put off the commit** | Chosen. No node has shown anything, so the vouchers hold as they are |

**Fix.** From behaviour 5, a node that has run a heavy write for over 1.2 s says that it has finished, and waits while others say that they are still running it. It stops waiting when they fall silent for 0.8 s, when any node has gone on, or after twice its own time. No outcome depends on that.

**Cost.** Other writes are refused until the slowest node has finished. A write of 1.2 to 1.8 s may be in doubt where it had its reply.

**What is left.** A node still drops out if it needs 1.85 s longer than one that took under 1.2 s, or than three times what a slower one took. [A large share of the nodes is waited for sooner](write-of-a-second-costs-leases.md).

**Test.** `SlowCores.ANodeThatTakesTwiceAsLongOverALongWriteKeepsServing`.
