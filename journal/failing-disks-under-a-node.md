# Failing disks under a data node

A search, which found no fault. The simulator had failed all of a disk's syncs or reads at once, or filled it, but no single write, rename, removal or opening, and it cut power by time, not by step.

**On simulated disks.** Two kinds of fault were added, and stay. In `flaky_disk` any call of a node fails with a chance between 0.1% and 30%; a write leaves a part, and a rename may have happened all the same. Reads fail only on the minority that may lose data.
`cut_power_at_a_step` ends a node after a drawn number of changes to its disk, up to five times in a row, so that it strikes inside flushes, merges, copies and recoveries. 600 seeds with mostly these, lost disks and flipped bits, passed.

A first version made a failed sync tear the file at once. A merge then read the torn table before the node had stopped, and the node replaced its copy. That is right, but the simulator took it for drift, so a failed sync now only saves nothing.

**On real processes.** A preloaded library gave one of three nodes `EIO` and `ENOSPC` at every kind of call, short reads and writes, writes that silently lost a block, and reads with a flipped bit, for 150 s, with kills and wiped directories between.
It ended 293 times, always with status 1 and the cause, and served at most 2.5 s after each spell. Its 10,000 answers were right, none of 195,000 acknowledged writes was lost, and its peers never repaired. Reads through io_uring pass the library by, so those
met only the damage that was on the disk.

The same errors, without the silent ones, then struck all three nodes at once, and a cluster's only node, for 170 s each and with a log of 4 MB. Both served again within 5 s of each spell, with every acknowledged write. That is more than is promised. It holds
because a node drops no file until a peer that serves has offered its data.

**Through io_uring.** The files of one of three nodes were then damaged, while it ran or before it started: sectors zeroed or exchanged, a bit flipped, a table cut short, replaced by another or removed, the manifest cut or removed.
An open table's descriptor was also made write-only, so that the ring itself gave errors. In 204 rounds, 266,124 strict reads of strings and fields of up to 70 KB were right. Each time, the three digests agreed again within 3 s.
A node whose spare file had been removed ended with status 1, and served after its restart.

**What it rests on.** A node ends when a write fails, so something has to start it again, as the packaged service does. A disk that stays too small for `--disk` ends it again each time.
