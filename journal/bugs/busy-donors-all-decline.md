# In a full and busy cluster, no node would be a donor

Found by: a tester of the fixes to copying (a model). No release had it.

## How it showed

Three nodes with `--disk 200mb` were 99% full, and clients overwrote values as fast as they could. An emptied node did not serve until the writes stopped, and a backup exited with 1.

## Cause

[An earlier fix](hung-receiver-brakes-all-writes.md) had a node decline while it had little room and was merging. We took that for a passing state. Under such a load it lasts, and on all nodes at once, since they apply the same writes.

## Fix

Such a node declines only for 2 s after it has had to hang up on a receiver.

Keeping the link and braking until there is room was not built: a hung receiver could then hold all writes again.

## Tests

`SmallDiskJoins.ItGetsACopyFromANodeThatIsAlwaysMakingRoom`.

## Cost

A hung receiver may get a new snapshot before the merges have ended, and hold them up until the donor hangs up again.
