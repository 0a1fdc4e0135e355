# A half copy from before `recover` was brought up to date by difference

Found by: a tester of the log (a model), and for backups by another who followed up its report.

## How it showed

A node was copying a peer when their zone was lost, and `recover` gave up the zone's last writes. The node returned, fetched what had changed since its position, and served
428 keys that had been given up. It lacked 322 of 1,300 that came later. A first `backup` that was interrupted in the same way exited with 0, and restored the same wrong data.

## Cause

An unfinished copy shows the log no bookmark, so the log cannot refuse it. The donors' horizon should have, but it was raised only at a `Rebuild` entry, and not at the
`Lead` entry of an ordered recovery. The log's own list of such places had both.

## Fix

`feed::breaks_history` asks `Membership::apply`, so there is one list. That does not help if the donor applied the entry under 0.5.0. So `History::covers`, which both ends
of every copy use, also refuses to bridge 100 epochs, the least step of an order in that release. Refusing any change of epoch would be simpler, but then every
power loss of all replicas would cost each absent node a whole copy.

## Tests

`AfterAnOrder.AnUnfinishedCopyWithWritesThatItGaveUpStartsOver`.

## Cost

After `recover`, a node that the log no longer reaches copies everything, even if nothing was given up.
