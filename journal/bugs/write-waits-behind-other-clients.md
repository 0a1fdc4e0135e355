# A write was answered late behind a crowd of costly connections

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** While 3,000 clients sent `CLIENT LIST`, or 300 an `XREAD` on 3,000 keys, another client's `INCR` was refused after 4.1 and 4.7 s.

**Cause.** [Connections take turns](short-reads-cost-the-lease.md), and quick ones have a queue of their own. But a new connection is not known to be quick, one slow request ends that, and a crowd that was quick until now fills that queue too.
A deadline is looked at only when its request is dispatched, and nothing bounded the wait for that.

**Fix.** The sweep puts a connection at the head of the next turn once it has had a write waiting for 1 s, or a request is due to be refused.

*Wrong guess: it is enough to move it to the quick queue.* That mended both runs above, but not a crowd of pooled connections that all turn costly at once.

**Test.** `Pipeline.AWriteIsAnsweredInTimeThoughItsConnectionComesBehindManyCostlyOnes`. In the two runs the slowest answers were then 1.1 and 1.6 s.

**Cost.** Costly pipelines with a write in them go first during their last half second.

The crowd itself was late too: of 3,000 `CLIENT LIST`s, 1,137 had an answer after 12 s, since commands for the node itself were never refused. Those that take milliseconds (`CLIENT LIST`, `CONFIG GET` and `COMMAND`) now are, after 3.5 s, since at 4.5 the last answer still came after 5.2
(`Pipeline.ALongReportThatIsLateIsRefusedAndOtherCommandsForTheNodeStillRun`).
