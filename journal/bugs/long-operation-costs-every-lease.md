# One long write stopped all reads

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** A write that took over 1.6 s cost every node its lease, so all reads got `LOADING`. It did so under a raised `work-limit-bytes`, on a starved machine, and with each piece of work that was charged too little.

**Cause.** Long work already paused by the clock, and reads did run between its slices. But a lease needs a barrier that has been *applied*, and nothing is applied behind a long operation. Pricing each such operation
better had failed three times.

**Fix.** The promise is about writes that have been *acknowledged*, and only the node that logged a write acknowledges it, after applying it. When all are stuck in one operation, none is stale.
A node that falls behind already said so through the log every 40 ms. It now adds how far it has applied and the last entry that it has received. The second dates the word without a clock: it was said
after every barrier that ended before that entry. A node looks through its queue for those words, and a barrier counts for the lease once every other member has vouched past it (`machine::Vouchers`).

At first only nodes with a write in the queue had to speak, which is all that the promise needs, and spares waiting for a dead one. But a node whose disk had hung then vouched for itself, and served old values for 30 s
while the others showed its write. The simulator holds a serving node to all that another has *applied*, and we kept that.

So at first every member had to vouch, and one dead node let a long write stop all reads again. Now those with an operation in the queue must, which keeps the promise; and a majority must, which
catches the hung disk. A member that says it is further ahead ends it too. A dead node whose own write is in the queue still stops the reads, and no fix can change that: it may have acknowledged the write.

That still stopped reads while half of the nodes were down, since a node that is ahead is as silent as a dead one. Having all that are ahead say so had been turned down: a thousand nodes would answer each one that lags.
But one answer is enough, and `SharedDuty` already picks one node without an election. So a node whose lease is running out for want of a majority now asks, once (`Inquiry`). Whoever applies the question before the asker does is
ahead. After 550 ms without an answer the asker needs only those with an operation in the queue. That wait is by the clock, and may be: the promise never rested on the majority.
Not taken: dropping the majority and always asking. It is simpler, but the first node to finish a long write would then end the reads of all the slower ones.

Strict reads still wait. A node on such a lease takes no new writes. It lasts 30 s at most, or a node whose disk has hung would seem well for ever.

`KEYS`, `SCAN` and `DBSIZE` go by the last entry's time, and had relied on the lease to keep that recent. At first they showed keys long after their deadlines. They now wait for the log if that can be so.
That allows 1.5 s, and `DBSIZE` added a second of its own when more than 2,048 keys were due: it counted 20,000 keys 2.3 s after their deadline. A read now measures that second by the clock, not by the last entry
(`HeldUp.NorAreManyCountedWhoseSweepIsLate`). For a logged operation the two are the same.
Both rules also took the node's estimate of the time as true. It lags by as long as a barrier's answer has waited, as in a paused node's socket, and `KEYS` then listed a key 2.3 s late. They now add the doubt,
as `GET` does (`HeldUp.NorByANodeThatLearnsTheTimeLate`). That showed in 3 of 800 simulated runs of long hold-ups with faults, in which no read of a value was stale.
Those rules have since given way to [a stricter one](expired-key-is-listed-again.md).

Not taken: the positions that nodes report to the leader, which come too late to prove anything about the present; and holding back a fast node's answers, which would let one slow node slow all.

**Tests.** `HeldUp.EverywhereItStopsNoReadAndLaterWritesAreRefused`, and `OnOneNodeItStopsThatNodesReads` for the other side. `BesideADeadNodeItStopsNoRead` and `UnlessThatNodeMayHaveAcknowledgedAWriteBehindIt`. `Vouching.*` has the rule.
`WithMostNodesDeadOneAfterAnotherStopsNoRead` fails without the question, and `UnlessOneThatIsLeftHasPassedIt` without the answer.

**Cost.** An idle cluster now logs those words during a long write too. A node that is 1.8 s slower than another still loses its lease. So do all while a member that runs 0.3.0 has a write waiting.
If a majority is held up and the rest are not, and log nothing, the two sides can show different values of a write that nobody has acknowledged, for up to 30 s.

## The simulator asked for more than is promised

Found by: a reviewer of the fix (a model), by reading.

Its check that a serving node has all that another *applied* 2 s ago does not hold under vouching. Put on the `HeldUp` tests, it failed two in which no answer was wrong, so a rare seed could have failed too.

We looked for a promise that the rule breaks. Each one about reads speaks of acknowledged writes, and every acknowledgement needs an operation of the node that gives it: a repeated `ONCE` is logged again, and a blocked pop claims
its element with a command of its own. So that node is in the queue, and must vouch. Strict reads, `AWAIT` and `WAIT` go by what has been applied.

The old check stays for every lease that rests on an applied barrier. A second one covers all leases: a serving node has every operation that any node *answered* 2 s ago. Both now run in the `HeldUp` tests too. With the
rule about the queue taken out, the new check fails in three of them.
