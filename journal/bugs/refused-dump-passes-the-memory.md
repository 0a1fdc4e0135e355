# A `DUMP` that could only be refused passed the node's memory

Found by: a tester of the operator's tools (a model). `COPY` and then `DUMP` of a list of 320 MB got a default node killed in its cgroup, in two runs of two.

**Cause.** A reply may take half of the work limit, but the payload was kept until it reached the whole of it. Its buffer is copied as it doubles, so a `DUMP` that was bound to fail held up to twice as much as one that runs.

**Fix.** Past what the reply has room for, the payload is dropped and only measured. It is charged and refused as before, so no behaviour version changes.
The tester's script then peaked at 235 MB in 25 rounds, in one run.

**Test.** `HeldInVain.IsNoMoreThanTheLargestJobThatRunsHolds`. With a limit of 36 MB, a refused `DUMP` allocated 103 MB before the fix and 76 after it, beside 68 for the largest that runs.
