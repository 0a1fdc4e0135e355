# `redis-cli --rdb` took a node past its memory

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** By reading, and then on a real node: with `--memory 64mb` and a consumer group that had 1.5 million entries pending, the node reached 262 MB resident while it sent the file.
A worker that has stopped acknowledging is all it takes. A stream entry of 10 MB took a full node of 256 MB to 263.

**Cause.** A stream's tree has its groups first, and the file has them last, so all groups were gathered in memory, at some 150 bytes for each pending entry. A long entry was copied six times on its way out.

**Fix.** The entries are written first, and then three cursors pass through the groups: one for their names, one for the consumers, and one for the pending entries. The writer fills in counts afterwards, as it did for
collections, and now nests them. Long strings leave in parts of 1 MB. The peaks are now 46 MB, and 200 MB for a long value or 236 MB for a long field name.

The minute that a dump allows its client also ran while the node itself was at work on a step, and the groups made one step of any length. It now runs only while a piece waits, and a step ends after 4,096 items. That was found by reading, and has no test.

**Tests.** `SnapshotFile.*`. They measure the allocator's peak, and compare the file's stream with its `DUMP`.

**Cost.** The pages of the groups are read up to three times in each of the two passes. The file above took 2.1 s, and 2.7 s before, from a disk in memory.

**Left.** `lockstep import` still holds one group at a time in its own memory.
