# Sentinels and the slot map gave TRYAGAIN beside a large job

Found by: a tester of large jobs (a model), and the check of the promises (`large-jobs`, P82 and P83).

**Cause.** Before a node names another, it applies a barrier and probes that node through the log. Both stood behind the job.

**Fix.** While its lease rests on vouchers, no node is ahead, so none has heard more about who is up. And a serving node vouches many times a second, which the others read as it arrives. A voucher from after the question so stands in for the probe's answer.

Not taken: naming the last known node after a timeout. That could name a dead node for as long as the job runs.

**What is left.** A node cannot be declared down during the job. Its clients get `TRYAGAIN` from sentinels until the job ends.

**Test.** `HeldUp.TheMapGoesOnNamingALiveNodeButNoDeadOne`.

**Later.** `HeldUp.KnownFaultItNamesNoOtherUntilTheWriteEnds` shows what is left. We weighed naming the next node once the first has not vouched for 1.5 s, and did not build it. That verdict would be each node's own, and not the log's. A live node stops vouching while it installs a large write, so some maps would
name another for a moment while `MOVED` led back, which is how a client comes by [two masters](cluster-client-scans-two-masters.md). That would trade an error for a wrong scan, and no node can take a write during the job anyway. A sound fix has to read probes and verdicts as they are received, ahead of apply.
