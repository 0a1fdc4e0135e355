# Long operations beside short ones

## The problem

One thread ran every operation to its end. While a client rebuilt a board of 100,000 twice a second, other clients' reads had a
p99 of over 100 ms. A long read held up apply in the same way, a reply past 16 MB was refused, and a read that met a suspended
write took a place in the log. Letting threads share the cache between writes ("phases") cures none of that.

## Versions only when somebody needs one

Publishing a version for every batch copies each hot page once a batch, for readers who nearly never need it. Here writes edit
in place until somebody *pins* the state. From then on, the first write to a record goes to a copy, and the replaced item goes to
a history that the pin reads first. Unchanged records come from the cache and the disk as ever, so a pin needs no snapshot of the store.

| choice | instead of | why |
| --- | --- | --- |
| A long write works on private copies, and installs them at its end | editing in place, with readers on a pin | The main transaction stays free, so reads, cold reads and spills need not know. Every test for "apply is suspended" went |
| An operation is given up after 8,192 units or 4 MB, and run again on a fiber | running all on fibers | A short one pays nothing, and a long one wastes a few milliseconds |
| One history, ordered by name and pin | a table for each pin | A lookup does not depend on how many pins there are, and scans can walk it |
| A pin is lost when the history passes a quarter of the cache | making writers wait | One slow client must not stop the cluster |
| A flush, or a string deleted unread, loses the pins that then want it | keeping it in the store | The store's contents must be equal on all nodes at a checkpoint |
| A reply streams from its first 256 KB if the run is warm so far | deciding by command | Any lone command gains, unless it writes a count last |

A read that rides on a write and proves cold is pinned there too, so apply never waits for a reader's disk read. Its connection holds
back the later replies.

`KEYS` went in steps like `SCAN`, and so missed a key that was renamed meanwhile, or gave both names. It is now a long read like any
other. Its reply starts with a count, so past 512 KB of matches it lists the pinned state twice, and has no limit on size. The price
is that it fails, with an error, where writes outrun the history three times. Stepping and then checking again the keys that
events name would not, but needs every node event made for as long as it runs; it was not built.

## Measured

One node and one replica on five cores of a busy machine. Another client sends 1,000 `GET`s a second for 5 s, timed from when each was due.

| twice a second | p99 of the `GET`s in ms, two runs | the operation itself in ms | in 0.2.0 |
| --- | --- | --- | --- |
| `ZUNIONSTORE` of 100,000 | **25, 22** | 204, 242 | 159 |
| a script of 100,000 `ZADD`s | **39, 8.7** | 841, 1,069 | 413 |
| `EVAL_RO` that only computes | 2.3, **7.2** | 177, 196 | 169 |
| `SMEMBERS` of 500,000 | 1.8, **8.2** | 39, 50 | 59 |

In 0.2.0 a read waits for the whole operation. The goal of 5 ms is missed for writes: a sort, and the commit, do not pause. Between the two
runs, undoing learned to pause. A long write also costs more, as it is begun up to three times, so one that resembles the last long one now
starts in slices.

## Resting pins

A riding read that proves cold pins the state until the disk answers, and meanwhile every write copied each page that it changed and noted it in an ordered tree. On an overloaded
multiplexed node that tree alone was 4.5% of the loop. It is now a hash table, with an order built only for a scan. And a read that names its keys needs nothing kept until one of those is opened, since
no page changes before its key is. So its pin *rests*, and becomes a version only then. A long `SMEMBERS` is no longer overtaken by writes to other keys.

The gain in processor time is small. Side by side, with and without resting, one run each: 77 against 81% of a core when overloaded, and 107 against 104 when not. Only 2 or 3 reads were pinned for each 1,000 writes.

Timed again on a quiet machine, by turns, in ms:

| | 0.2.0 | now |
| --- | --- | --- |
| `ZUNIONSTORE` of 100,000 | 141, 134, 180 | 89, 104, 108 |
| `COPY` of it | 8, 11, 12 | 11, 11, 11 |
| a script of 60,000 `ZADD`s | 358, 261, 250 | **439, 544, 604** |
| a script of 100,000 `INCR`s on 20,000 keys that exist | 130, 197, 222 | **280, 317, 378** |

The scripts' profile is flat. They run more than once: up to the ordinary allowance before they bounce, and whole in a survey if they meet many records. Remembering which writes were heavy would spare
only the first part, and was not built.

## Wrong turns

- A lost pin first freed its items at once. A paused script still has views into them, and touches them as it unwinds. Losing
  a pin now only asks its owner to end it.
- Pausing inside the reply's growth was unsafe: it can happen within a `catch`, and C++ keeps one stack of caught exceptions for each
  thread, not for each fiber. Only charges pause, and a stream, which has no error under way.
- Long reads first gave up their turn while they waited for the disk. Forty scripts of 30,000 cold keys then evicted each other's
  records and fell back to one read at a time: 47 s, against 7.5 s before slices. But once `KEYS` was pinned, it held a small node's
  only turn for 1 to 10 s, and in a fault run 43 long scripts were refused beside it. So a read that streams, and therefore keeps nothing,
  does give it up. Going by the bytes held alone would bring the evictions back, and would miss a script's own heap.
- The first probe sent one read at a time at 1,000 a second. Each waited a slice of 1 ms, so it built its own queue and showed no gain.
- A reader that looked into a space which had been empty at its pin made that space again, after a flush had dropped it. Eviction then
  looked for the dropped items in the new table. One simulated seed in thousands found the crash, though there it was a
  write's outdated list of names that made the space again, so eviction and spills no longer rely on that never happening.

## Not done

- A write's commit is not sliced: installing 200,000 records holds the node for tens of milliseconds.
- A riding read can still lose its pin to a later flush, once apply has [waited a second](riding-reads.md#late-riders) for it.
- A riding read does not stream.

What is called a pin here is now a retained snapshot ([transaction-parts.md](transaction-parts.md)), and [chains of versions](snapshots.md) have replaced the history.
