# The simulator blamed a deposed leader for an entry that was committed after it

Found by: the simulator.

One seed in 50,000 (2140677, at 02c12d9c) ended with "log1 leads without position 992, which a node has applied". That reads as lost data, so we traced it before any speed work.

Printing each replica's term, last entry and commit whenever they changed gave this, with five replicas:

1. log0 leads term 1.0 and reaches only log4. The two store positions 980 to 994, which are not committed.
2. The other three elect log1 in term 1.1, and commit its empty first entry, at 980. The only node cannot hear them, and stays at 977.
3. An empty twin takes log1's address. With its vote and the node's testimony, log0 recovers in term 2.0, and commits the entries that it has inherited.
4. The node applies 992, of term 1.0. For another 40 ms the first log1 still thinks that it leads term 1.1.

Nothing was lost. No node had seen the entry of step 2, so no client was told of it, and the node's testimony made it deaf to that epoch.

**The check was wrong.** It required an entry of every leader whose term is at least that in which the entry was *written*. Raft promises it only from the term in which the entry was *committed*.
The same can happen with no twin and no recovery: it is figure 8 of the Raft paper, with the leader in between still alive.

The check now notes how far each term has committed its own entries. For those it is as before. An inherited entry is required from the first term of the newest epoch that has committed past it.
Our first version took the newest term, which a reviewer found looser than need be. With it the seed passed, and the check still found the planted bugs `ack-before-fsync` and `vote-from-old-disk`, in 162 and 121 seeds.
