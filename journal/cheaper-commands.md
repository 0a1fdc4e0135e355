# What a command itself costs

## The problem

On one node of twelve with multiplexing clients at 70,000 a second, `commands::run` had 34.5% of the loop's samples, or 3.6 µs a write. Over half of that was `ZINCRBY`, which is a fifth of the writes.

| share of the loop, with what it calls | |
| --- | --- |
| `ZINCRBY`, applied | 12.8% |
| `ZINCRBY`, run dry | 5.7% |
| `SET`, of which a third was dry runs that wrote the value and undid it | 5.2% |
| of all these, `Tree::seek` | 10.9% |
| of all these, `Write::write` | 10.1% |

The samples inside `Write` lay on three instructions. Each read 16 bytes back that had just been stored in smaller pieces: a `Change`, an `Undo` and a `SpaceSize`, built on the stack and then copied.
Such a load cannot be forwarded, so it waits until all earlier stores have reached the cache, and those go to lines that the other core has read.

## What was built, and what each gains by itself

Instructions are by `tools/counts.py`, for batches of 32. Times are from a machine whose other cores were compiling, so only runs that alternate within one process can show a difference under a tenth.

**Edits.** `Write::write` is inlined three more times, for a number of 2, 4 or 8 bytes in place of another, which is most edits. An undo holds up to 10 bytes itself, and every field is written where it will stay.
It is still one algorithm, with the same charges and fingerprint. `Write`'s functions went from 4,900 instructions a `ZINCRBY` to 2,000, with a third fewer edits, and an `HINCRBY` lost 360.

**One move for a score** (behaviour 6). `Tree::move` searches once as far as the old and the new item share a path, and does not touch the counts above the fork. Within one leaf it is one splice.
So a small set takes two edits for five, and a busy member of a large one, who has mostly risen to where scores are sparse, changes no inner page. If a leaf would split or join, it takes the two old steps, which behaviour 5 always does.

**Dry runs of `SET`** only meet the key and the pages of the expiry index.

These three landed together. A `ZINCRBY` on 100,000 members went from 23,400 instructions to 17,300, and the game's writes from 12,300 to 11,000.
On the node, one run each, `commands::run` went from 3.6 to 2.7 µs a write, and the applier's busy time from 7.7 to 6.9.

**A leaf's scan** has an inner loop for entries with a one-byte length. Alternating in one process, on leaves of 750 bytes in the processor's cache:

| ns a search | table, 35 entries passed | by score, 62 passed |
| --- | --- | --- |
| as it was | 178 | 266 |
| **a signed length, which tests both its bounds at once** | **151** | **215** |
| the next length loaded a step early | 178 | 264 |
| only the shared length compared | 193 | 265 |

That is near its floor: each entry's place depends on a load from the one before, which takes 5 cycles. Only a new page format would do much better.

**Arrays of strings** are framed on the stack and appended together (`resp::Bulks`). A string takes about 45 instructions for 110, and an earlier form of it took `HGETALL` from 9,790 to 8,940.

**Lookaheads.** A write to one element of a large collection goes down its trees outside any transaction, in steps, twelve writes at a time, so that their waits for memory overlap. It is run dry only if a page is missing.
A patched node drew one of four ways for each 3,000 operations, about 150 times each. The figures are the applier's mean busy µs a write, each ±0.06 to 0.08, and stalls in 10,000 writes:

| | multiplexed at 70,000 | apply alone, with a backlog |
| --- | --- | --- |
| dry runs, on their credit | 5.99; 20 | 4.27; 1.7 |
| a dry run for each | 6.38; 5.6 | 4.21; 0.5 |
| a lookahead for each | 6.18; 6.3 | 4.05; 0.6 |
| the same, and its pages prefetched again just before the write | 6.17; 5.3 | 4.03; 0.5 |

So a lookahead is 0.2 µs a write cheaper than a dry run, and it now takes a dry run's place on the same credit. That gains 5% with a backlog, and next to nothing without one.

**A plain write's cold key is read with no transaction and no hold** (`Cache::read_ahead`). The write gets a hold only if it reaches the front first, or if the keys that are being read would take over a sixteenth of the cache.
Alternating as above, the median busy time went from 6.50 to 6.38 µs a write, and in a second run from 6.17 to 6.04. The means disagreed (+0.10 and −0.13), and the host took 21% and 10% of those runs.

**A board of 40 million,** at 8,000 operations a second on a busy machine, took 69 and 78 µs an operation, against 76 and 79 before any of this. A buffered set uses neither the move nor lookaheads.

## What failed, and wrong guesses

- **Prefetching a write's pages just before it runs gained nothing** (e819a1f7). The lookahead kept each page's addresses, and the executor asked for one page an operation, up to eight operations ahead.
  We had counted 14 misses in a row for a `ZINCRBY`, and expected to save over a microsecond of each. This processor has 2 MB of second-level cache, so the lookahead's own lines were probably still there. It was not tried on one with less.
- **A lookahead costs far more than its instructions.** We expected 0.9 µs for each, and the profile gave about 3. Its samples lie on the prefetches themselves, which suggests walks of the page tables, of which few run at once.
- **Prefetching an inner page's separators in every search** made a buffered set's `route` a fifth slower, since batches search one page many times. It is done once, as the page is opened.
- **A write whose key had been read ahead and lost again first waited for it without a stall.** So nothing behind it was prepared anew, and 400 writes of large values took 315 waits for the disk. Now they take 9, and with holds alone 6.
- **A cheaper fingerprint was not built.** Hashing had under 1% of the loop, so a second way to sum it would not have paid for itself.
- **Leaving a key's old item in the expiry index** would spare `SET` a cold page. But the item would stay until its time, which may be years away, and `DBSIZE` counts by that index. Not built.
- **`HINCRBY`'s second search** of a small hash is 84 instructions, and was left.
- **The tests of cold reads hardly covered plain writes.** `WrittenLog::write` gives its requests no terms, so they take the general path, and a first test of lookaheads passed without running one.

## What is left

A `ZINCRBY` still makes seven lookups by name, at about 350 instructions each, and three scans of a leaf. Cached pages linked by pointers would remove the first, and leaves with restart points the second.
