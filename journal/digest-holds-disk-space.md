# A digest held disk space until writes stopped

**How it showed.** `LOCKSTEP DIGEST` on a nearly full node under writes stopped the writes and cost the lease, also after its client had left
(the cases `storage/digest-when-nearly-full` and `bounds/long-digest-on-a-small-disk`).

**Cause.** A node that was short of disk took the snapshots from its peers and from dumps, but not from digests: those ran as one job that could not
be stopped. For the same reason, closing the copy waited for the job, on the loop.

**Fix.** A digest reads through a view of its snapshot that can be withdrawn. When a write waits for space it is, and the client gets `TRYAGAIN`.

**Test.** `test_disk_limit.py::test_a_digest_gives_way_to_writes_that_need_its_disk_space`.

**Cost.** On a crowded disk under heavy writes a digest may not finish. It is a check, so it does not slow the writers as a copy does.

**Left as it is.** A digest whose client has gone still runs to its end in the background, unless writes need its space, and later digests wait for it.
