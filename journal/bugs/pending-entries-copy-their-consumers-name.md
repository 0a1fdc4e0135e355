# Listing pending entries copied the consumer's name for each, and killed nodes

Found by: a tester of memory (a model), on real processes in cgroups of 256 MB.

**How it showed.** `XREADGROUP ... 0` by a consumer with 1.1 million pending entries and a name of 60 bytes killed all three nodes. `XPENDING` killed the one that was asked.

**Cause.** Each listed entry was charged 64 bytes, but also owned a copy of the name, and the list grew by doubling.

**Fix.** The list is made at its size, takes 40 bytes an entry, and keeps each name once. From behaviour 5 each distinct name is charged, and so is each long one that `DUMP` has to copy.

**Cost.** A `DUMP` of very many pending entries with long names reaches the work limit sooner.

**Tests.** `HeldMemory`, with `XautoclaimAmongLongNames` and `DumpAmongLongNames`.
