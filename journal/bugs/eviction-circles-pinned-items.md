# The end of a very large write froze its node

Found by the check of the promises, with a script that sets 300,000 small keys on a full node of 256 MB. On a busy machine, other clients' writes waited up to 6 s.

**Cause.** At its end the cache is over its budget, and nothing in it can go. Eviction gives up only after enough steps to wear down every item's credit, which is eleven passes: 5 million steps and 0.85 s in one turn.
It did that once over the write's pinned records, and once more over empty queues, when they had all moved on to wait for the disk. We saw the second only in a profile after mending the first.

**Fix.** It gives up after one pass that meets only pinned items, or none.

**What is left.** Installing the changes, and that one pass, are still a single turn. The longest read fell from 1.2 s in one run to 0.6 in two, and the longest write was 1.85 and 2.5 s.
So a reply that falls due in that turn can still miss its deadline of 2 s. The cure is to install in slices, under a version that is published at the end.

**Measured again** on a busy machine: as a script of a million keys ended, the longest read took 0.63 s. Slices have not been built. Between two of them the cache would be half changed, and plain reads, preflights, spills and checkpoints all take it for one version.

**Prefetching.** In a profile of three such scripts, about half of that pause was two cache misses for each key: its cell in the index, as it is installed, and its pin, as that is released. Both loops now prefetch 8 to 16 keys ahead, which changes no state.
With the two programs side by side on a busy machine, the longest wait for `INFO` and a `GET` fell from 418, 419 and 476 ms to 284, 314 and 257. The pause is still one turn, and grows with the keys.
