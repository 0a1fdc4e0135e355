# A bulk load of costly writes is refused

Ended by a new rule: deadlines [start afresh with each reply](../headway.md).

Found by: a tester (a model), on the real system.

**How it showed.** `redis-cli --pipe` with 1,500 scripts of 8 KB and 2 ms each got `NOTRUN` for 870 to 1,400 of them, in 10 runs of 10, on a busy machine. At 1.4 ms each none was refused.
Four loaders of 100-member `ZADD`s show it too. 0.3.0 does the same. Nothing is lost or doubled.

**Cause,** by reading. The server fixes a write's deadline when it takes it, and takes hundreds at once. Headway renews the time of what is still unread, but not of what waits in admission's queue.
The [slack for long queues](pops-of-many-cold-members-end-in-doubt.md) makes it come a little sooner.

**Not fixed.** No fix was tried. Renewing those deadlines would also answer more writes after 2 s.

**Test.** `test_a_bulk_load_of_costly_writes_runs_whole`, expected to fail.
