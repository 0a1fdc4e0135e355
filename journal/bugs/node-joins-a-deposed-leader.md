# A node that restarted served under a leader that a duplicate replica had deposed

Found by: the simulator, in seed 9203455, where it looked harmless. A tester (a model) then lost an acknowledged write with it on real processes, 3 times of 3.

**How it showed.** A second process ran as one of the replicas, and led a recovery. The old leader kept a majority, by the original process. A node crashed, and its next start reached only those two.
In the seed, that start was told that another node had replaced it, and ended. On real processes it served: a strict read missed a write, and a write that it acknowledged was lost.

**Cause.** A witness's promise to ignore older epochs was only in its memory, and a restart on the same directory needs no admission.

**Fix.** The promise is synced before the testimony is sent, and a directory that may have lost it has to be admitted. [The design](../promise-of-a-witness.md) has the options.

**Tests.** `Promises.*`, `Recovery.NorWithTwoProcessesAtOneAddressIfPromisesOutlastRestarts` and `test_promises.py`. The seed tells another story now, so its test is gone.
