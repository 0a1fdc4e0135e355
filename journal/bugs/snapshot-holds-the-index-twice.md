# A donor held its index twice, and passed `--memory`

Found by: a tester of the copies (a model).

## How it showed

A node of 64 MB with 10 million tiny keys was copied slowly while clients rewrote them. Its store grew from 27 to 43 MB, and the process to 72.

## Cause

A snapshot keeps the indexes of its tables while a merge makes new ones. The index may take half of the memory, so two take all. Merges waited for a snapshot, and its owner gave way, only when the *disk* was short.

## Fix

Memory now gets the disk's three steps. A merge waits for a snapshot if the indexes would not fit twice. The room by which writes are slowed is that of the disk or of the index,
whichever has the smaller share left. Once the index is full, merges go on, and every holder gives way as soon as it keeps a 64th of the memory: a donor, and so a backup or export, a dump, a digest and a long read.

Only making holders give way would be simpler, but then a copy of a full cluster would fail at each merge.

## Tests

`RunStore.ASnapshotKeepsNoSecondIndexThatTheMemoryLacksRoomFor`.

## Cost

In a cluster whose index is nearly full, a copy slows the writes, and a slow digest, dump or long read can end with an error.

Slowing the writes for a digest, as for a copy, was weighed later. A full index has no room to share out, so that would stop them for as long as the digest reads. The cure is a snapshot that scans without its tables' indexes, which was not built.
`Digests.KnownFaultOneIsRefusedIfKeysAreOverwrittenWhileTheIndexIsFull` shows the error, and `FullIndex.KnownFault*` those of a dump and a long read. See also [a later attempt](digest-gives-way-too-soon.md).
