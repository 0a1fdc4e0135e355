# A digest fails under overwrites when the index is nearly full

Found by: a tester (a model). It was new in [the fix for a donor's memory](snapshot-holds-the-index-twice.md). 0.5.0 answered, but could pass `--memory`. Still open.

**How it showed.** With the index 98% full and 50,000 to 70,000 overwrites a second, one `LOCKSTEP DIGEST` in eight failed in 64 MB, and one in seven in 96 MB.

**Causes.** A digest gives way once half of its room is taken, so that merges have disk to work in. That room had come to include the index's, where no such margin is needed.
And merges stopped waiting for a snapshot as soon as the index reached its share, which under overwrites it does by itself. A snapshot that was taken just then had no room at all.

**Fix, of the first.** The digest's margin goes by the disk alone, so it lasts as long as a dump does.

**Tried, and undone.** While merges waited for a snapshot, the indexes could pass their share by a 16th of the memory beyond 64 MB. A node of 64 MB has none to spare: its peak was 62.
On a simulated disk a snapshot then outlasted more overwrites. On real nodes, with digests up to 2 s apart, we saw no gain from the two changes: three in ten failed in 64 MB (77,000 overwrites a second), and one in six in 96 MB, where the peak rose from 79 to 83 MB.
The likely reason is that digests in a row hold up the merges throughout, so any fixed room runs out. Undoing the earlier fix would let the node pass its memory instead.

| weighed | why not |
| --- | --- |
| a snapshot with only an outline of each index | For large records the outline is as large as the index. Without filters, a lookup reads a block of every run. And a table's lifetime goes by its index, so a mistake would overwrite files in use |
| starting a digest only once the merges have caught up | Not built. It would not help one that is asked for at a position, and a full store under load never catches up |
| letting go of tables that the scan has passed | A merge may be anywhere in the range, and collections are read out of order |

**Tests.** `ThreeNodes.ADigestGivesWayWhileMergesStillHaveRoomToWorkIn`, seen to fail.
`Digests.KnownFaultOneIsRefusedIfKeysAreOverwrittenWhileTheIndexIsFull` is still expected to fail.
