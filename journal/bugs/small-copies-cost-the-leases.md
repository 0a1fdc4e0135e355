# Pipelined copies of 28 KB cost every lease

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** 60 clients each pipeline 200 `COPY`s of a string of 28 KB, again and again, on three nodes that share four cores and a busy disk. In 8 s each node lost its lease 3 to 5 times, and 26,000 writes were in doubt.
`test_many_small_copies_at_once_cost_no_lease` sends one such burst to a node whose writes to disk are slowed to 20 MB a second, and the lease is lost within 2 s. The same bytes sent as `SET`s cost none in the 8 s that it watches.

**Cause.** No write bounced. Such a copy fits the small allowance, so all 12,000 are in the log at once: 330 MB for each node's disk, which apply has to wait for. Admission counts units, and a kilobyte written is one.

**Fix.** From behaviour 3 a transaction counts *disk units*: one for each 128 bytes that it writes into records or that its scans pass. They are held to the allowance and use up the window, so about 16 MB
are in the log at once, beyond four times the requests' own size. The work limit does not count them. They replace the separate count for listings.

A node cannot hold back by its own latency, as the first burst is in the log before any is seen. Charging `COPY` more would leave scripts that do the same. Counting the whole of each changed record would make
every `ZADD` on a large board a costly write, for pages that are hot and reach the disk once in 10 s.

**Tests.** That one, and `Admitted.CopiesGiveTheDiskLittleAheadOfAnotherWrite` on simulated time.

**Cost.** A write that makes over 8 KB from a short request may wait, or be refused, under a load of such writes. One that makes over 16 MB takes a turn.
