# Pipelined large writes were refused one at a time

Found by: a tester of long and heavy loads (a model), on 0.5.0.

**How it showed.** Beside 300 connections with values of 450 KB, a pipeline of six such `SET`s got a `TRYAGAIN` about every 2 s, the last after 8 to 11 s.

**Cause.** A request that gets no memory for 1.5 s is refused and skipped. Reading on then started the clock afresh, although the next request had lain unread for just as long. And the rest of a refused request was read in pieces as small as the connection's share of the memory, down to 256 bytes.

**Fix.** What follows such a refusal without a break keeps the old start, for up to 0.8 s, so it is refused at once. Bytes that are thrown away are read 64 KB at a time.
That alone still took 3 to 7.8 s, since each piece waited for a time slice among 300 connections. Without that wait it took up to 2.2 s, so a request now waits only 1.2 s for memory.

**Cost.** A large write is refused 0.3 s sooner. Tens of megabytes behind it still take too long to read. On a multiplexed connection, a write that was sent just behind a refused one can be refused without having waited.

**On busy cores** it still failed: with eight busy loops on each core, the longest waits were 8 and 16 s. Both rules for old input went by timers, which a starved node outlasts. Input counted as new after a gap of 50 ms between two reads, although the socket had never been empty, and the 0.8 s ran out before the pipeline had been read.
Both now last through the 8 MB that the two kernels may have held, the second for 4.5 s at most. Bytes that are thrown away are read 256 KB at a time.

**What stays.** With eight busy loops on each core the longest waits were then 3.5 and 4.0 s, and with two 1.8 s. Each refused request still takes a few rounds of all sockets. So the test of real processes may fail.

**Tests.** `test_a_pipeline_of_large_writes_is_answered_in_time`, and the case `stressed/large-writes-are-refused-one-by-one`. `ReplyClock.ItStaysOld...` and `SoDoesWhatFollows...` fail with the timers alone. `Memory.PipelinedUploadsThatGetNoMemoryAreRefusedTogether` checks the replies, but passes without the fix too.
