# A small node that joined was killed for memory

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** A node of 64 MB joined a cluster of 256 MB nodes whose scripts had copied hashes of 10 MB, and was killed as it applied
them (the case `admitted/small-node-joins`).

**Cause.** The cluster's limits shrink to a new node's memory only once it is current. On its way there it ran whatever had been logged under the
old limits.

**Fix.** While a node is smaller than every member that counts, an operation that passes the node's own limit is undone and the node stops
applying. It then fetches a peer's copy, which is later than that operation. It ends with an error that names `--memory` if that copy has a record
larger than its own largest request, or an index larger than it can hold, or if no peer offers one. Outcomes are untouched: the node only declines to go on.

**Tests.** `test_small_nodes.py`.

**Cost.** None for a node as large as the smallest member.

**Without a fetch.** A member that restarted on its own data with less memory, or a new one that could apply the whole log, was at first not checked,
and then lowered the cluster's limits below values that were stored. Now any node that is smaller than all vets its data before it says how much memory it has:
the index by the checkpoint's sizes, and the records by one scan, if it has under 137 MB and more data than its largest record. That scan delays its first
serving.

**A value written meanwhile.** One that was written between the scan's checkpoint and the lowering of the limits was not seen, nor one that another node had accepted under the old limits and logged
later. The small node served, and the value stayed beyond the cluster's limits. Within a node's limit of work, only a request that carries such a record can make one, so the node watches the sizes of the proposals
that it receives, and after a large one vets again. If that fails it first takes back its word on its memory, and only then ends: otherwise the limits would stay low, and its next start would not look.
`SmallNewcomer.*` shows it. Vetting again before lowering the limits was not taken, since a steady flow of large strings, which are stored in pieces and do no harm, would keep the node out for ever.
