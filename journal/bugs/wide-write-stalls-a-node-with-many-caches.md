# One wide write stalled a node with many broadcast caches

Found by: a tester of the clients (a model), on the real system.

**How it showed.** 1,000 clients had `CLIENT TRACKING ON BCAST`, and one `MSET` set 100,000 keys. Their node was busy for 3.2 s (5.5 s with 1,500), lost its lease, and answered others late or with `CLUSTERDOWN`.

**Cause.** The list of keys was encoded and sent for each client while the log was applied, and nothing charged for that.

**Fix.** Changed keys are gathered and sent at the end of the turn, as Redis does. That may take about a sixth of the node's time. Beyond that they are sent every 100 ms, and a long list is replaced by
"forget everything", which is always allowed.
A bound for each operation alone was rejected, since a hundred smaller writes cost the same. Sharing one encoded list would still send 1.7 GB.

**What failed.** The first fix charged only for long lists, and still sent one message for each operation. A second tester (a model) showed that 10,000 single `SET`s kept that node out of service for 8 s.

**Cost.** Under such a load, broadcast clients hear up to 100 ms later, or lose their whole cache. **Tests.** `ManyCaches.*`.
