# Sentinels and the slot map gave TRYAGAIN beside a large job

Found by: a tester of large jobs (a model), and the check of the promises (`large-jobs`, P82 and P83).

**Cause.** Before a node names another, it applies a barrier and probes that node through the log. Both stood behind the job.

**Fix.** While its lease rests on vouchers, no node is ahead, so none has heard more about who is up. And a serving node vouches many times a second, which the others read as it arrives. A voucher from after the question so stands in for the probe's answer.

Not taken: naming the last known node after a timeout. That could name a dead node for as long as the job runs.

**What is left.** A node cannot be declared down during the job. Its clients get `TRYAGAIN` from sentinels until the job ends.

**Test.** `HeldUp.TheMapGoesOnNamingALiveNodeButNoDeadOne`.
