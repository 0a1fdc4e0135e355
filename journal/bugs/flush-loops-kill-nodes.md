# A loop of flushes killed or stalled nodes

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** A script that called `FLUSHALL` without end killed nodes of 96 MB. One that called it 20,000 times beside 3,000 waiting
`BLPOP`s cost every lease (the cases `bounds/flushall-loop-on-small-nodes` and `flushes-beside-idle-workers`).

**Cause.** Each `FLUSHALL` made 16 events, for about one unit of work. Events cannot be charged, since only nodes with listeners make
them. Each event then went through all the waiters.

**Fix.** Both listeners, the waiters and client tracking, take such an event to mean that anything may have changed. So of several in a row only
the first is kept, and any other has a charged write before it. The waiters are gone through once for each 1,024 events at most. No outcome or
charge changes.

**Tests.** `test_scans_and_flushes.py::test_endless_flushes_beside_a_listener`, and `test_rescue_nodes.py`.

**Cost.** None. A tracking client may get fewer repeats of the message that empties its cache.
