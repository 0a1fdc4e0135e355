# A digest held disk space until writes stopped

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** `LOCKSTEP DIGEST` on a nearly full node under writes stopped the writes and cost the lease, also after its client had left
(the cases `storage/digest-when-nearly-full` and `bounds/long-digest-on-a-small-disk`).

**Cause.** A node that was short of disk took the snapshots from its peers and from dumps, but not from digests: those ran as one job that could not
be stopped. For the same reason, closing the copy waited for the job, on the loop.

**Fix.** A digest reads through a view of its snapshot that can be withdrawn. When a write waits for space it is, and the client gets `TRYAGAIN`.

**Test.** `test_disk_limit.py::test_a_digest_gives_way_to_writes_that_need_its_disk_space`.

**Cost.** On a crowded disk under heavy writes a digest may not finish. It is a check, so it does not slow the writers as a copy does.

**Giving way at the last moment was too late.** The second case still failed at times, with waits of 6 s. A write waits for space at 7/8 of the disk. Merges then have only
the last 32nds to work in, and must save the manifest every few tables. With 6 ms added to each disk call and 12 MB of writes a second, one write to the store waited 8 s.
Now a digest is withdrawn once writes have taken half of the room that it began with, and a 16th of the disk. In the same run the disk then peaked at 202 MB of 300, not 287, and no client
waited over 0.24 s (`ThreeNodes.ADigestGivesWayWhileMergesStillHaveRoomToWorkIn`). At 35 MB a second that disk fell behind with no digest at all.

**When its client leaves.** At first such a digest still ran to its end, and later ones waited for it. Each asker is now a weak reference, and a digest
with none left is withdrawn. A client that has left looks like one that has only closed its sending side, as `nc` does, so it first gets the usual
time of a read, and then `TRYAGAIN` (`test_a_digest_does_not_wait_for_one_that_nobody_wants`).

**The second case on a loaded machine.** It failed twice beside a full test run, with `LOADING` for bystanders, and we suspected the digest again. It rewrites about 25 MB a second, which merges make over 50. We ran it with and without its digests,
and with delays added to the nodes' disk calls.

| disk | with digests | without |
| --- | --- | --- |
| the real one, beside 12 busy loops on 4 cores | holds | not run |
| all nodes: 3 ms a call, 20 ms a sync | holds | holds |
| all nodes: 1 ms a call, 150 ms a sync | `TRYAGAIN`, 30 s after the last digest had ended | holds, with a wait of 1.4 s |
| all nodes: 6 ms a call, 20 ms a sync, beside 8 busy loops | `TRYAGAIN` | `TRYAGAIN` |
| one node: 6 ms a call, 20 ms a sync | `LOADING` there after 15 s | `LOADING` there after 26 s |

That node's disk took about 35 MB a second. It fell behind with or without a digest, and a node that is merely slow holds nobody back, so `LOADING` was true. A digest hastens that, since merges wait for up to 5 s until it gives way.
The original runs left no output, so this is their likely cause. Nothing was changed. `bounds/long-read-beside-stalled-readers` fails on such a machine [in its own set-up](closed-in-place-of-an-answer.md).

**Once more, beside 40 busy loops on 3 cores.** The case fails there, and a store's write waits 3 to 6 s for merges. The withdrawn digest's thread had stopped within a few seconds, so it holds nothing for long.
But its node's directory stayed at 235 to 268 MB of 300 for most of the next minute, and only that node lost its lease. In a run without digests a node reached 270 MB too, and a write was refused.
So starved merges are the cause, and a digest hastens it. `SlowDisk.KnownFault...` show the like with a slow disk; there the digest's share is small, 818 writes against 897, and at some other speeds it vanishes.
