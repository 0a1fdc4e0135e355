# Connections took the descriptors that the store needed

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** With 512 or 1,024 open files allowed and all the connections that it would take, even ones that never logged in, a node stopped
with "too many open files" as its data grew (the cases `access/strangers-take-descriptors` and `storage/tables-beside-many-connections`).

**Cause.** Listeners left a fixed share free, and the store kept every table open without knowing of any limit. It could have 512 tables of live
data and more of garbage, and a load in key order made a table of every batch for ever.

**Fix.** A node reserves a quarter of its descriptors, 2,048 at most, before it accepts anybody, and the store is told that number. It makes its
tables large enough for an eighth of it, stops appending to one run at a quarter, and merges everything at half.

**Tests.** `test_descriptors.py` and `RunStore.KeepsToTheFilesThatItMayHaveOpen`.

**Cost.** Fewer clients under a low limit: 493 under 1,024, where there were about 750. A first bound of 8,192 was more than any store needs, and left 12,900 clients under 20,000. Under 512 the store's small runs alone may pass the reserve.

**Not taken.** Closing tables and opening them on demand: reads are in flight on several threads, and an open would block the loop.
