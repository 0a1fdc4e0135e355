# Holes in pinned slabs took a node past its memory

**Found by** the case `applying/zunionstore-outgrows-the-memory`, which reached 257 MB in 256 in one run of three.

**How we knew.** A line at each measurement showed the node 30 MB over its goal for hundreds of milliseconds, with the cache exactly at its budget, and 27 to 32 MB of holes in its slabs.

**Cause.** The budget counts holes, but eviction compared only the records with it, and left the holes to compaction. The union pins 45,000 pages, some in nearly every slab of their class, so no slab could be emptied and nothing made up for them.
Compaction then waited for the holes to grow by a quarter before it tried again, also after the pins had gone.

**Fix.** While many pins keep slabs from being emptied and no write is under way, holes past a 16th of the budget (at least 4 MB) are made up for by evicting, down to half of the budget. Compaction tries again once half of the pins have gone.
A cache whose compaction succeeds is not affected.

**Result.** The higher of two nodes' peaks, in the first union after the load: 244, 247, 249, 255, 255 and 256 MB before, and 240, 242, 242 and 243 after.

**Wrong guesses.** The leeway that lets eviction take a few turns, and huge pages that are not given back. The allocator's profile did not help, since holes are allocated memory.

**Tests.** `PinnedSlabs.*`.
