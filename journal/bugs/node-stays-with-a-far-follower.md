# A node stayed with a follower that had become far

Found by: the simulator, seed 51011563.

**How it showed.** One follower got a lasting delay of 272 ms each way. The only node hung from it, each write took over half a second, and 25 were acknowledged in 15 s where the trial wants 30.

**Cause.** Only nodes below the top left a slow parent. A follower sends its nodes away once it lags by 300 ms, which this one just did not.

**Fix.** A node at the top whose last four timed hops each took 200 ms more than the best on that connection tries for another place at the top, with the usual doubling waits. Near replicas make their offers first.
One that is far from all has no such best, and stays.

**Wrong guess.** The first test added the delay at once, and passed without the fix: the node took the gap for silence and left. We blamed its load. The test now adds it by steps.

**Test.** `Reach.NodesLeaveAFollowerThatHasBecomeFar`.

**Cost.** A node that is itself held up by that much may move in vain, ever more rarely.
