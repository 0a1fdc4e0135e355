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

## What the clock shows

**With pooled clients, no gain can be told from the scatter of 0.6.0's own runs.** With multiplexing ones at 85,000, an operation takes 2 to 6% less. Nothing is slower beyond that scatter, and no reply was wrong.

*Old* is cd7822db (0.6.0). *New* is c929b6b9, which has the plain path, edits in place and that day's bug fixes; the plain path was not timed alone.
Each is from its own `make build`, with its own data, as [one node of twelve](where-the-time-goes.md) in one sitting. They ran by turns, in changing order, under the new program's load generator.
Each row drew a new seed, and read back one player in 20. Every run is below, in the order of the rounds; the host took 0.0% of the node's cores in each.

```sh
twelve="tools/headline.py --binary PROGRAM --generator NEW --dir DIR --cores 0-31 twelve --verify-sample 20"
$twelve --rows p50 --warm-up 20 --seconds 30
$twelve --rows p36+ --warm-up 15 --step 4 --seconds 30
$twelve --rows m85,m100 --warm-up 15 --seconds 15
```

| clients, thousands a second | | limits held | µs an operation | seconds that missed | read/write p99, ms | MB/s written |
| --- | --- | --- | --- | --- | --- | --- |
| pooled, 50, for 30 s | old | no, no, yes | 38.0, 35.6, 36.5 | 16, 9, 6 | 557/721, 6.0/15, 4.5/14 | 25, 45, 18 |
| | new | yes, no, yes | 36.7, 37.5, 36.6 | 5, 11, 3 | 3.3/10, 24/60, 3.1/11 | 21, 47, 18 |
| pooled, the highest that held for 30 s | old | at 43.9, 48.7, 45.0 | 40.6, 36.0, 40.7 | 2, 5, 7 | 2.5/9.2, 3.7/11, 4.7/16 | 20, 30, 39 |
| | new | at 43.9, 48.7, 47.8 | 37.4, 36.3, 37.2 | 0, 2, 3 | 1.8/7.3, 2.8/10, 2.6/9.6 | 26, 20, 29 |
| multiplexed, 85, for 15 s | old | yes, no, no | 20.1, 20.2, 20.1 | 3, 6, 3 | 19/20, 58/60, 20/21 | 74, 40, 64 |
| | new | yes, yes, yes | 19.8, 18.9, 18.9 | 5, 1, 0 | 16/17, 12/13, 9.9/11 | 71, 31, 42 |
| multiplexed, 100, for 15 s | old | no, no, no | 18.2, 18.2, 17.4 | 13, 15, 6 | 61/63, 541/590, 29/31 | 73, 43, 94 |
| | new | no, no, no | 18.4, 17.5, 17.4 | 15, 10, 8 | 80/82, 143/160, 76/78 | 89, 46, 57 |

The searches tried these rates, with ! for a miss. Each began 36, 72!, 72!, and the trials after the semicolon took 30 s.

| round | old | new |
| --- | --- | --- |
| 1 | 51! 51! 43 47 49! 49; 49! 44 | 51! 51! 43 47 49; 49! 44 |
| 2 | 51! 51! 43 47 49; 49 | 51! 51! 43 47 49; 49 |
| 3 | 51 61! 61! 56! 56 58! 58!; 56! 50! 45 | 51 61! 61! 56! 56! 53! 53; 53! 48 |

- **Part of the gain at 85,000 may be luck of the background.** The new program wrote less in all three runs. Its two serving threads used 1.52, 1.52 and 1.49 cores, against 1.53, 1.59 and 1.55.
- **These runs could not have shown a small gain.** The old program's pooled runs span 2.4 µs, or 7%. A search steps back by 10% when a trial misses.
- **The runs are short, and so are their warm-ups.** A [longer run](where-the-time-goes.md#after-the-plain-path-and-edits-in-place) missed four times as often in its first minute as later, and all the rows at set rates lie in that minute.
  Next time we would make fewer rows, each of some minutes, after a full minute's warm-up.

## Wrong guesses

- **That the wrapping was most of the cost, so the path would halve a write.** It takes off 1,800 instructions, and two thirds of the misses of a simple one. The goal of half the instructions is far off.
- **That fewer instructions would show as a higher rate.** Against 0.6.0, a write of the game lost a tenth of its instructions and a `GET` 4%. But our own code is only a third of a pooled operation, so that comes to about 1 µs in 37 at best.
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
