# Pipelined copies of 28 KB cost every lease (open)

**How it shows.** 60 clients each pipeline 200 `COPY`s of a string of 28 KB, again and again, on three nodes that share four cores and a busy disk. In 8 s each node lost its lease 3 to 5 times, and 26,000 writes were in doubt.
`test_many_small_copies_at_once_cost_no_lease` sends one such burst to a node whose writes to disk are slowed to 20 MB a second, and the lease is lost within 2 s. The same bytes sent as `SET`s cost none in the 8 s that it watches.

**Cause, by reading.** No write bounced. Such a copy fits the small allowance, so all 12,000 are in the log at once: 330 MB for each node's disk, which apply has to wait for. Admission counts units, and a kilobyte written is one.

**Not built.** A node cannot hold back by its own latency, as the first burst is in the log before any is seen. Charging `COPY` more would leave scripts that do the same. The likely fix is to count the bytes that a request
changes, beyond its own size and a few pages, against its allowance but not against the work limit. That changes which writes bounce, so it needs a behaviour version and a check that large boards do not begin to bounce.
