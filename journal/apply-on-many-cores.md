# The loop that applies writes, on many cores

This follows [what applying one write costs](cost-of-apply.md) and [a write's way from a client thread](relaying-writes.md).

## The problem

On eight cores the loop was full in both `sets8` and `mux8`. It took 1.5 µs for a plain `SET`, and about 6.3 µs for a write of `game`. The goals leave it 1.0 and 6.0, and 4.8 on sixteen cores.

## The roofline

Only finding a write's records, running it and installing the result have to be done in log order. In `snapshot_bench`, with no readers and no sockets, a `SET` takes 0.6 µs, an `HINCRBY` 0.8 and a `ZINCRBY` 2.5.
So these commands allow about 1.6 million `SET`s a second. In `game` most of the time is instead spent waiting for cache lines that the readers' cores have, or that have gone cold.

These are shares of the loop before the changes, from one profile each on a busy machine. We ranked single instructions, since a list of functions was flat.

| | `sets8` | `mux8` |
| --- | --- | --- |
| running and committing, with the copies | 38% | 44% |
| freeing old versions | | 9% |
| decoding and prefetching | 13% | 8% |
| taking snapshots | | 4% |
| submitting | 5% | 4% |
| tickets and replies | 8% | 7% |
| waking client threads | 5%, and 13% in a later run | 1% |
| compressing and decompressing the log | 8% | 3% |
| the log's sockets and entries | 8% | 4% |

## What changed

| change | what the profiles showed |
| --- | --- |
| The eviction queues, the tickets and the queue of operations have blocks of up to 8 KB, where they had 512 bytes | looking up a block had been 1% of `mux8` |
| A lookup compares the name in the version that it will return. Before, it fetched the newest old version first. Unlinking no longer reads the latest item for its hash | that one read had been 2.6% |
| A snapshot keeps its old versions in an array, and they are settled 32 at a time. In a linked list each miss waited for the last, and nothing was prefetched while an older snapshot existed | with the row above, freeing fell from 9% to about 4.5% |
| A cache keeps up to 256 KB of recycled cells in each size class, by its budget. Below 128 MB it keeps 16 KB as before | slab headers and holes had been 3.5%. Prefetching the next cell rose from 1.1 to 2.5% |
| The tickets no longer share a cache line with a clock that every client thread reads | one load had been 2.2% of `mux8` and 1% of `sets8` |
| Old versions are allocated 16 at a time, and a copy prefetches all the places that its commit changes | two loads had been 2.4% |
| On eight cores or more the loop wakes one sleeping thread in a turn, and that one wakes the others | the hottest instruction of waking fell from 9% of `sets8` to 3% |

## Rates

**These are single runs on a busy machine, so they prove no gain by themselves.** With the first four changes, `mux8` went from 1.80 to 2.23 million a second and `sets8` from 689,000 to 800,000.
In a later and noisier pair the other three, with less compression of the log, took them from 1.54 to 1.70 million and from 361,000 to 479,000. `mux2`, `mux16` and `a50` were not timed.

**On a quiet machine the seven together showed no gain in rate.** These are d6aa59b1 and 690ab345, built by `make build` and run by turns for 3 s, in thousands a second:

| row | before | after |
| --- | --- | --- |
| `mux8` | 1,109, 1,443, 1,496 | 1,549, 1,386, 1,480 |
| its p99 in ms | 172, 47, 46 | 42, 37, 39 |
| `sets8` | 423, 355, 280 | 442, 294, 270 |
| `mux16` | 1,310, 944, 1,195 | 1,331, 1,305, 1,685 |

## Wrong guesses, and what was left

- **That the tickets were slow because their blocks were small.** Larger blocks changed nothing there. It was the shared cache line.
- **Huge pages for all of the allocator's memory.** In one run each, `mux8` made 2.0 million against 2.2 and `sets8` 664,000 against 800,000, with up to 210 MB more memory.
- **Compressing the log with a quarter of the loop's idle time and a 128th of the rest.** A loop that limits a closed loop of clients is still idle now and then, and spends that on compression.
  The commit "Compress less of the log on a loop that is nearly full" has it. We took it out, since we had not measured its cost to the leader's network, and the smaller share rounded to nothing in short turns.
- **Sharing one catalog between snapshots** would save 1.4%, but every write with a lifetime changes the catalog. It was not built.
- **The log's sockets and compression on another thread** are the largest piece that could still leave the loop, about a sixth of `sets8`. That was [tried later](stages-off-the-loop.md). Speculative apply was not built.
