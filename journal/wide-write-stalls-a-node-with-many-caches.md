# One wide write stalled a node with many broadcast caches

Found by: a tester of the clients (a model), on the real system.

**How it showed.** 1,000 clients had `CLIENT TRACKING ON BCAST`, and one `MSET` set 100,000 keys. Their node was busy for 3.2 s (5.5 s with 1,500), lost its lease, and answered others late or with `CLUSTERDOWN`.

**Cause.** The list of keys was encoded and sent for each client while the log was applied, and nothing charged for that.

**Fix.** Long lists may take about a sixth of the node's time, with a reserve for bursts. Beyond that a client is told once to forget everything, which is always allowed.
A bound for each operation alone was rejected, since a hundred smaller writes cost the same. Sharing one encoded list would still send 1.7 GB.

**Cost.** Such clients lose their whole cache. **Test.** `ManyCaches.AreToldToForgetAllWhenListingTheKeysWouldStallTheNode`.
