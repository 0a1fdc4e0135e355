# Waiters, watchers and transactions of node commands took all of a node's memory

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** In a cgroup of 256 MB, each of these got the node killed. They are the cases of `bounds` named in the table.

| case | what was not counted | now | peak after |
| --- | --- | --- | --- |
| `workers-that-each-wait-on-many-keys`, `one-blpop-on-very-many-keys` | the queues of this node's own waiters, about 400 bytes a key. Only other nodes' had a bound | they have one, and the cache makes room for them | 107 MB; 243 MB with full caches |
| `one-watch-of-very-many-keys` | 96 bytes a key, which were charged only once they had been taken | checked first, and limited | 231 MB with full caches |
| `watchers-with-a-long-read` | each pinned read with a watch copied the catalog's 128 KB of removals | it copies the two slots of each watched key | 30 MB |
| `transaction-of-node-commands` | the replies of 3,000 `COMMAND DOCS`, 300 MB | every reply that a node makes by itself is weighed as it is written | 44 MB |

**Decisions.** A wait is refused only after its first try has found nothing, so a pop that can be served never is. The waiters have a pool of their own:
in the client buffers, which idle waiters never leave, they would have kept the node short of memory for hours. The weighing is in `Call::run`, through which
every such handler goes, so a new command cannot forget it. Those commands take time too (a `CONFIG GET` can match for milliseconds), so a transaction's share of them is bounded by
count and by the clock. They run on one node, so the clock decides nothing that is replicated.

**Tests.** `NodeMemory.*`, and `test_many_watchers_with_a_long_read`.

**Cost.** The new limits in `docs/limits.md`. Past them a command gets an error, where it used to work on a node with memory to spare.
