# SINTERSTORE of half a million keys killed nodes

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** One `SINTERSTORE` that named the same 100 keys 520,000 times had every node killed for memory. The case is `bounds/one-intersection-of-very-many-keys`.

**Cause.** A key that is named again opens no new record, so it was charged no bytes. But each got a handle of 72 bytes, and a copy of that in a tree by which they were sorted: about 100 MB that the cache had not made room for.

**Fix.** The handles are sorted in place, and the cache is told of them beforehand, which gets a node past such an entry of 0.3.0. From behaviour 3 they count as 128 bytes each, if there are over 1,024.

`ZUNION` charged by `sizeof` of its handle, so that adding a field to any class in it would have made two releases disagree. That is now a number.

**Tests.** `Collections.NamingVeryManySetsCountsAsMemory` and `SmallestFirst.KeepsTheOrderOfEqualSizes`.

**Cost.** One command can name about 390,000 sets at the default limit.
