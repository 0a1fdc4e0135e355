# The store's index could outgrow the memory

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** By reading, in a search for what had once killed a node at 40 million keys ([store.md](../store.md)). The cluster's capacity counts the index of live records. The store also indexes replaced records and erasures, at over 2 bytes each, until a merge drops them.
A simulated store with 2 MB of memory and 60 MB of large values reached 3.4 MB when 240,000 tiny keys were rewritten. Tiny keys that were set and deleted, never more than 4,000 at once, added 1.7 MB.

**Causes.** There were two.

1. Only a merge of everything dropped erasures, even those of records that the same merge had just dropped.
2. Merges were paced by bytes on disk. A merge of everything has to copy the large values, and tiny writes put it in little debt, so very many of them piled up above it.

**Fix.** Any merge leaves out an erasure if the filters of the runs below know no such key, as a batch already did. And a write puts each merge in debt by the share of the remaining memory that its index has taken, so a merge ends before that
is used up. Past half of the memory, writes wait for their share without the usual limit of 240 ms. The two figures are now 1.4 MB and 0.2 MB.

**Tests.** `BesideLargeValues.*`, one for each cause.

**Is it what killed that node?** [Probably not](../store.md#the-node-that-was-killed-at-40-million-keys). That load had only new keys, and it could not be made to happen again: a node of 64 MB, before this fix, was loaded with 9.6 million keys, near its limit, and had all rewritten beside one `LOCKSTEP DIGEST` after another. Its peak was 55 MB resident.
A snapshot keeps the index of the tables that it holds, so that rose from 14 to 22 MB at times.

**On a real node the overflow was not reached.** With 64 MB, 1.2 GB of large values, and 40,000 tiny keys set and deleted a second for 3 minutes, 0.3.0's index rose to 14 MB and this release's to 11 MB, with peaks of 50 and 53 MB resident. Merges kept up at that size.
Each of a dozen runs may still hold the keys that were alive at its start and at its end, which is what the 11 MB are likely to be. The fault needs a merge of everything that takes many minutes.

**Cost.** A look at the filters for each erasure in a merge. On a node whose index is at half of its memory, tiny writes go no faster than the disk can merge everything once for each 16th of the memory that they index.
