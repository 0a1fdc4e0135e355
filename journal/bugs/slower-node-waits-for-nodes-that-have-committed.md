# A slower node waited 0.7 s for nodes that had committed already

**Found by** CI. A script at the work limit, sent alone, got `INDOUBT` with no sign that the machine was starved.

**Wrong guess.** On an idle machine the script took 0.55 s on most nodes, and now and then 1.3 s on one. We blamed the host, which was taking up to half of some cores, and nearly taught the test's harness to excuse that.
A probe of each node's time on a core, its time waiting for one and the steal showed otherwise: the slow node had run for 0.6 to 0.8 s, had waited for no core, and had slept for the rest.

**Cause.** A node that has run a write for over 0.6 s says that it has finished, and puts off its commit while others say that they are still running it (`member/commit_wait.h`).
A node that takes less says that it is running too, from 0.15 s on, but then commits without that word. So the slower one waited until 0.8 s of silence had passed, or its lease was nearly out. The next write then waited for it.

0.6.0 has the same fault, but this script took it 0.87 s on every node. Quicker commands moved the script to just about 0.6 s, where equal nodes fall on both sides.

**Fix.** A node releases its pledge through the log just before it commits any write of over 0.2 s. That release now counts as having finished, so there is no new message, and nodes of 0.6.0 are understood too.
In the simulator, with one node a quarter slower, a write of 200,000 units took 1,787 ms and takes 1,091. One of 180,000 takes 1,027 on both.

**What is left.** A node that takes between 0.15 and 0.2 s says neither word. A node with a third of its speed can then still wait for it, if such nodes are over a third of all.

**Beside it.** The profile of the script showed a reading of the clock for each charge of memory, several for each `SADD`. A long operation now pauses once in 4 KB of such charges.
