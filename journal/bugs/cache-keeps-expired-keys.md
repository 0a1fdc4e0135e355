# After a mass expiry, a client's cache kept an expired key for 6 s

Found by: a tester of the clients (a model). A tracked key expired 0.2 s after 1,500,000 others, and its invalidation came 5.6 to 6.9 s late.

**Cause.** Only the sweep that removes a key tells its readers, and the key waited for its turn.

**Fix.** While the earliest unswept deadline is over a second old, a node tells its tracking clients to forget everything, once a second. Keeping each tracked key's deadline would be exact, but needs those of hash fields too, and `BCAST` has no table.

**Test.** `Tracking.SoDoesOneWhoseSweepsAreFarBehindAndAgainWhileThatLasts`.

**Cost.** Clients' caches are of little use until the sweeps have caught up.
