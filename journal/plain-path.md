# A path of their own for plain requests

## The problem

A node spends 10.8 µs of its own code on an operation of the game, where a prototype that does the same physical work spends 3.7. The profile is flat: on one node of twelve, no function of ours had over 1.5% of the samples.
Counts by `tools/counts.py` showed where another node's hot `HINCRBY` went, in a batch of 32, at the start of this work:

| | instructions |
| --- | --- |
| the command, with its transaction's opens and edits | 2,900 |
| decoding, listing and prefetching | 1,900 |
| `Runner`, `RequestRunner` and `StepRunner` | 1,300 |
| `Executor` and `Applier` | 1,350 |
| commit, the log's link, and the rest | 900 |

So two thirds were spent around the command. And the code on that way is larger than the instruction cache, so a batch of equal writes still missed it 378 times for each.

## What was built

`PlainRunner` runs one command on named keys, as a read, a dry run or a write. `PlainExecutor` applies up to eight such writes in a row, and asks once for them all whether anything is unusual: a replay, a skip, a follower, a change of members.
`PlainOperation` decodes one into a few words, where `Operation` fills 352 bytes and four vectors. Whatever is unusual undoes the run, and the general path takes over.

**It needs no new behaviour.** The plan was to give plain operations a price by their bytes. But the meter is a few additions to one hot object, and keeping it means that both paths give the same records, charges and fingerprint by construction.
So `tests/test_replay.py` holds the plain path against the program of 0.6.0 itself, and a node may leave the path at any operation.

Three choices were made against the first sketch:

- **The limits are exactly the general ones, not lower ones.** A lower limit looked safe, since passing it only leads to the exit. But `RESTORE`, `DUMP` and pattern matching read their limit, and decide by it.
- **A command's error is no exit.** Otherwise each `WRONGTYPE` would run twice, with two exceptions.
- **A cold run is no exit either.** It waits as a general one does. Running it again would tell the tree's streaks of one miss twice.

## What it gains by itself

Instructions, and misses of a 32 KB instruction cache, for each request in batches of 32. One source at `-O2` with no profile; a part was switched off by changing one line. *Locks* are [edits in place](edits-in-place.md).

| | neither | plain path | locks | both |
| --- | --- | --- | --- | --- |
| hot `GET` | 5,811; 493 | 5,371; 339 | 5,993; 478 | 5,553; 364 |
| the game's reads | 9,238; 557 | 8,775; 418 | 9,466; 555 | 9,004; 432 |
| another node's `HINCRBY` | 9,638; 515 | 7,809; 185 | 8,643; 420 | 6,802; 96 |
| its `SET` | 10,626; 550 | 8,827; 220 | 10,128; 512 | 8,320; 176 |
| its `ZINCRBY` on 100,000 members | 29,079; 825 | 27,244; 511 | 25,241; 782 | 23,400; 445 |
| the game's writes | 15,977; 665 | 14,191; 373 | 14,096; 588 | 12,342; 312 |
| the same, one at a time | 24,717; 1,615 | 23,251; 1,389 | 22,291; 1,547 | 20,838; 1,329 |

"Neither" is not 0.6.0: it has the new checks, and its reader always asks for snapshots, which the rig's seldom made 0.6.0 keep. Before either change the same rig counted 13,724 and 537 for the game's writes, and 5,795 and 412 for `GET`.

## Wrong guesses

- **That the wrapping was most of the cost, so the path would halve a write.** It takes off 1,800 instructions, and two thirds of the misses of a simple one. The goal of half the instructions is far off.
- **That decoding twice would be nearly free.** It was 635 instructions at first, since a call to the plan's decoder kept the decoder out of registers.

## What the single exit costs

Whatever takes the exit is run twice. A tester found that `SRANDMEMBER key 100` had fallen to 9,000 a second from 16,000, since a draw was noticed only at the end; the plain path now keeps a draw, as the Runner does.
A reply of over 256 KB still takes the exit: a `GET` of 300 KB ran 5,400 times a second against 6,200, and such an `LRANGE` 2,200 against 2,850 (one run each, on a busy machine).

## What is left, largest first

| | instructions |
| --- | --- |
| a write's trees: three descents and ten edits of a `ZINCRBY` | 17,000 each, and a dry run besides |
| `Write::write`, for its undo, charges and fingerprint | about 500 an edit, and two edits for the least write |
| looking keys up twice, once for the disk and once for the processor's cache | 700 a write |
| the server's part of a read, which has no plain path yet | 2,600 of a `GET`'s 5,550 |
| a cold read, which is still run twice and copied four times | 14,000 more than a hot one |
| what each entry costs however small it is | 8,500, and 18 clock reads |

Transactions, writes of several keys, `ONCE` and users with rules still take the general path.

## What a batch must not assume

A batch asked for its observer once. A node that has been dropped and joins again has none until it has applied what its earlier copy had, and that moment can fall inside a batch: a subscriber that had stayed connected missed 2 to 7 keyspace events, in 11 runs of 12. A tester found it by pausing a node under writes; the test that compares both paths could not, as its observer changed only between entries.
Whatever a batch reads once must be something that no operation's mere passing can change.
