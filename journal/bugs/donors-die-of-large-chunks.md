# Donors died of large values, and of names that share a hash

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** Four new nodes that copied hash values of 10 MB had their donor killed for memory. 900 values of 30 KB under names with one hash
ended every donor at a failed check (the cases `storage/donor-of-large-elements` and `donor-of-colliding-names`).

**Causes.** Each receiver could have a chunk read for it whatever the others held, and a chunk was copied three more times on its way out. And a
chunk's range is one of hashes, so it had to hold all the records of a hash: 27 MB, where a message holds 24.

**Fix.** Chunks are read one at a time, and only while all receivers together hold under 8 MB. One that has stalled for 2 s no longer counts, so it
cannot stop the others. Records are picked in place, and a large chunk makes the node set memory aside as a large entry does.

A chunk now ends after 4 MB of one hash, and the rest of those records go in the next chunks, behind their range. The messages are unchanged,
so older receivers take this too: they erase what they have of the range and was not marked, and store whatever they are sent later. Such a chunk
must not be compared by groups, since that takes one more exchange, and its erasures could then come after the later chunk's records.

**Tests.** `CatchUp.ADonorReadsNoMoreWhileOneReceiverHasNotTakenALargeValue` and `NamesThatShareAHashMayTakeMoreThanAMessageHolds`.

**Cost.** Several receivers of very large values take turns. Past the first 4 MB of a hash, records are sent even if the receiver had them.
