# Reads that ride on writes

They are gone: see [reads-between-writes.md](reads-between-writes.md).

## The problem

A multiplexing client has hundreds of requests in flight on one connection, and one in twelve is a write. So nearly every read lies
between two writes, and in 0.2.0 [took a place in the log](pipelines.md): 10.4 log operations for each write. Every node received
and stepped over every other node's reads, so more nodes gave no more reads, and twelve collapsed before 1,200,000 a second.

## Options

| where the read runs | verdict |
| --- | --- |
| at a place of its own | 0.2.0 |
| just after the write *before* it | wrong: that write may be older than a pause, a strict read or a key's expiry |
| at once, if its keys are not being written | wrong: two clients that each write one key and read the other's could both see nothing |
| at once, and checked at the next write against what has changed since | not built. It moves work to a client thread only if that can read [beside apply](threads.md), and the hot board would fail the check each time |
| **just before the next operation of its proposal** | chosen |

We first meant to tie a read to its own connection's next write. Any later operation of the same proposal will do: it was proposed
after the read arrived, and comes no later than that write. So the outbox simply keeps a read's submission and puts no bytes in the
payload. A proposal that ends in reads gets one empty operation for them all. The server did not change at all, and nor did the log's
format, so it works beside 0.2.0 nodes.

Two details were not obvious.

- A rider reports the version *before* its carrier. With the carrier's own, a `WATCH` that rode on a write to the watched key would miss it.
- A write that [bounces](overload.md) voids what its connection sent behind it. A rider asks the same question when its turn comes, so
  it needs no tie to its carrier for that either.

A rider's keys are asked of the disk when it is submitted, a round of the log ahead. At first one that was still cold stopped apply for a
disk read; now it pins the state and finishes late.

## Late riders

A late rider cannot be run again, since the writes behind it have run, and cannot be refused, since a refusal speaks for them. So its pin must
last. It was lost in two ways: to a flush or a replaced long string once apply had waited 200 ms, and, with no wait at all, when the history outgrew its share of the cache.

| option | verdict |
| --- | --- |
| run it again on the later state | wrong if a write behind it touched its keys, and a later read of its connection could see an older state |
| let only hot reads ride | a multiplexed connection would stop at each cold read |
| keep the store's snapshot with the pin | mends flushes and strings, not the history; a second way to read the disk. Not built |
| apply waits without a limit | one `EVAL_RO` over a chain of cold keys, with a `DEL` behind it, costs the node its lease |
| **apply waits in both cases, until an entry has waited a second for riders** | chosen |

Counting for each entry replaced an allowance that operations shared, under which two waits could add up. We first counted by the clock, and the simulator failed a rider by pausing
its node; only time in which the node runs counts now. What is left is a rider that takes over a second, or whose data proves damaged: that one can be neither answered nor refused.

A rider also timed out by its own clock, so on a shared connection it could get `INDOUBT` just before a write that was sent later and succeeded. It now waits as long as that write may,
and gets `INDOUBT` only in the step that gives the write the same. The history checker has lost its excuses for anything else.

## What it gave

Other nodes no longer see reads at all: `riding_reads` counts them, and `applied_operations` only writes. On a single node it gave
nothing, as it should not: 285, 305 and 328 thousand a second against 209, 330 and 338 (two cores, in memory, closed loop, alternately).

The fault check then found ordinary reads failing so on an overloaded node: 109 in 8 s, with a 2 MB cache and a 5 ms disk. They had reached their place with almost no time left, and
their writes passed them. Putting those writes in doubt too would throw away known results, and waiting for every cold rider would let a slow disk stop apply. So only a rider that is over 1.5 s old
is not passed. That left 12 on the same seeds, on a node 1.8 s behind. It is not solved: any such line has riders just before it.

## Bundles

In a closed loop, the commands were then under a quarter of the loop's time. Some 40% went on each read's way there and back: it was parsed three times,
encoded, decoded twice, and had its own entry in flight, submission and transaction.

| option | verdict |
| --- | --- |
| slim down each step | keeps every step |
| run riders early on other threads, and check them at their place | by our estimate a third of their time would be run again, for the board and the hottest players; at most 30% gained, on many cores only |
| **one request for a run of plain reads** | chosen |

A transaction's steps were already encoded and run as one, so a bundle is such a request without the brackets. The hard part is everything that can go wrong with one read of it:
an error, the work limit, a cold record, a large reply, a bounce. We handle none of that. A bundle has a ticket for each read, and if it is not answered whole and at once,
both the machine and the server take it apart, and the old paths run. A bundle with an error in it therefore runs twice.

On a quiet machine, with [the lookahead](processor-cache.md), three runs each in turn of 3 s: from 481, 361 and 362 thousand a second to 540, 456 and 565 on two cores, and from
423, 399 and 407 to 491, 537 and 581 on eight. Afterwards a bundle came to be parsed once, and its replies to be sent by another thread.

## Wrong guess

We expected the node's second core to carry these reads. It cannot: a rider runs between two operations, so on the loop. With
multiplexing clients the loop is 99% busy and the client thread 28%, on two cores and on eight alike. A profile is flat: copying 6%,
looking records up 14%, parsing and command lookup 7%, bookkeeping of requests in flight 8%.
