# Other keys' removals discarded a watch of an absent key

**Found by** calculation, when [`WATCH`](../watch.md) was designed: 15% of such transactions after 2,000 removals. A test on a real node showed it with 200,000.

**Cause.** The replicated table of removals has 8,192 slots, and was asked about all the time since the `WATCH`.

**Fix.** Each node also lists the hashes of the keys that it has lately seen removed. If a watched key is absent now, is not on that list, and the list reaches back far enough, the node logs the watch as made just now. No logged operation changes its meaning, and in any doubt the watch stays as it was.

**Not taken.** A table of watched keys would have no bound on removals, but client threads take a `WATCH` without the loop, and a removal could slip between. That would lose an update, to spare a retry.

**Cost.** Up to a 64th of the cache, and 8 MB. The loop decodes a watched transaction from a client thread.

**What stays.** Removals during the transaction's own round of the log, more than the list holds, a key that only the disk could rule out, and a flush of over 256 keys.

A flush drops its keys without reading them, and on the plain port nothing notes whether a key was there at its `WATCH`. Sparing the transaction would take both, and a mistake in either loses an update, where the fault costs a retry. That was not built.

**Tests.** `WatchOfAnAbsentKey.*`. Its `KnownFaultItFailsIfMoreAreRemovedThanItsNodeLists`, `KnownFaultOrIfHundredsAreRemovedOnItsWayToTheLog` and `test_flushing_other_keys_does_not_touch_a_watched_one` are expected to fail.
