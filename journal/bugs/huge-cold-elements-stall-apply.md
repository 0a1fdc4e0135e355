# Large cold elements held up every node

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** One `HDEL` of 1,000 cold fields of 4 MB, or a pipeline of 1,000 single ones, stopped all writes for seconds and cost every node its lease. The cases are `bounds/one-hdel-of-large-cold-fields` and
`bounds/pipeline-on-large-cold-fields`.

**Causes.** There were three.

1. A cold run asks for all its misses, and nobody knows their sizes. So 4 GB were read for a command that can touch 48 MB. A hold does give up the rest once enough has arrived, but by then all had been issued.
2. Opening a record cost one unit, so the pipeline passed for 1,000 cheap writes.
3. With the first two mended, the pipeline bounced after 35 commands as it should, and bystanders still waited 7.4 s. Each of the 965 void requests waited for the read that scouting had begun for it.

**Fix.** Only a leaf with one item can be huge, and its parent's count says so. Such loads, and those of dead pages, have their own queue in the trickle, with about 16 MB under way by the sizes seen of late, and 64 loads at most. The first miss
of the operation whose turn it is goes ahead. From behaviour 3, such a page of over 64 KB costs a unit for each KB, once in an operation. A void request drops its hold.

The store knows a record's size before it reads it, but only compressed: these take 16 KB there. Sizing all loads by the last ones seen comes too late for the first burst.

**Long strings had the second cause too.** An attempt to break the fix tried 14 loads on 500 cold values of 4 MB: fields of separate hashes, list elements, trims, sorted-set members with long common starts, stream entries, field deadlines and strings. One did
harm. A pipeline of `INCR`s on the strings, which all fail, held a bystander for 1.8 s and cost the lease: each read 129 pieces, and was charged a sixth of what an element of that size is. `BITPOS` in a script paid only for the bits before its find. From behaviour 3,
a write that reads over 64 KB of a string pays a unit for each KB of the pieces that it meets first, whatever it then does with them. So a long `GET` in a script costs about twice what it did.
That alone left the bystander 1.1 s, since scouting still asked for the pieces of all 500. They now go through the queue for huge pages, 64 at a time, and the wait is 0.3 s.

**Tests.** `HugeFields.*`, one for each cause, `LongString.CostsAWriteAllThatItReadsFromTheDisk` and `LongString.IsReadForWritesOnlyAFewPiecesAtATime`.

**Cost.** Collections whose elements each fill a page (over 1 KB) get 64 reads at once, where they had over 1,000. That shows on a slow disk. A write on a huge element leaves the class that always runs at once.
