# Cold jobs side by side pinned twice what a small node has room for

**Found by** the case `applying/large-jobs-side-by-side-outgrow-the-memory`, which reached 80 MB in 64 after [its first fix](large-jobs-side-by-side.md).

**How we knew.** It failed with the data in memory files, and held on a slower disk. The allocator's profile at each new peak (`prof_gdump`) showed up to 28 MB of records just read, in a cache whose budget was 4. A list of the holds at those moments showed two of 13 MB.

**Causes.**

- Holds share one room, but that of the operation being applied is exempt from it. So it came on top whenever a preflight or a queued write had filled the room first.
- A job of 22 MB cannot be kept whole under a limit of 9.6. Its hold still pinned 12.8 MB, though the next run lets go of all that at half of its limit.

**Fix.** Once the operation being applied is large, the one other hold that may be large loses its pins, if both do not fit. It reads its records again later. And a hold that can tell from its first 64 arrivals that it will not keep all keeps only half of the limit, or half of the cache if that is more.
A wrong estimate costs one more cold run.

| peak of 64 MB, the data in memory files, a busy machine | each run |
| --- | --- |
| before | 66, 67, 71, 72, 76 |
| the other hold gives way, and [audits keep one buffer](scans-take-unreserved-memory.md) | 65, 65, 67, 71 |
| and a hold keeps only what will be used | 56, 57, 58, 59 |

**Wrong guesses and failures.**

- Huge pages for the index were suspected. A node of 64 MB has none.
- The allocator adds a page to each block of 16 KB or more, a quarter for these values. jemalloc 5.3.0 rejects its own option against that, `cache_oblivious`. Aligning large items to pages, in place of the second fix, gave 64, 64 and 69, and was not kept.
- At first every hold kept the half. A transaction that cannot shed, as before behaviour 4, then needed more runs to reach its limit, which a unit test caught.

**What is left.** A long read's hold does not give way, and the worst cases of all shares [still add up to more](all-uses-of-memory-at-once.md) than the memory.

**Tests.** `LargeHolds.*`.
