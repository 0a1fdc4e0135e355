# The pace of a slower node

## The problem

Eleven mechanisms slowed writes, and none knew how slow a lagging node was. [One node was waited for](bugs/slow-nodes.md) only by crowds of costly writes, within a budget of time. So a node at 0.7 of the others' speed was
[outrun by one pipeline](bugs/lone-pipeline-outruns-a-slower-node.md), one at a third [got the others' writes refused](bugs/slow-node-gets-others-refused.md), and one that fell behind slowly kept its clients until it was a second behind, and for 3 s more.

The aim was one rule: writes keep the pace of the slowest node that has half of the others' speed, and a slower one gives up its clients within 5 s. **That rule now decides for single nodes. It has replaced no other mechanism.**

## Measuring a speed

A node that lags says every 40 ms how far it has applied, and it has work all the while. Every other node has applied the same operations a moment earlier, and knows how long it spent on them. `Speeds` divides the two.
That needs no new message, works beside 0.6.0, and holds for any mix of writes, since both times are of the same ones.

| the lagging node | what waits for it |
| --- | --- |
| has 0.42 of this node's speed or more, and could catch up in a second | costly writes; and pipelines and large values, on a node that has lately had 128 KB in the log |
| is slower | nothing |
| is not measured yet, which takes 0.2 s; is in one long operation; or is further behind | crowds of costly writes, within the old budget |

| option | verdict |
| --- | --- |
| Each node tells its rate in units | That exists for costly writes. Small ones are not timed, and units say little of cold records |
| The budget, which infers a speed from the share of the time spent waiting | It finds out by making everyone wait for 3 s. Applied to lone pipelines, it failed three tests of a far slower node |
| All writes wait | A game's writes come whatever the answer, so waiting would only move one node's delay to all clients |
| A bound of exactly a half | The other's time includes its clients and its reading of the log, and this node's does not. 0.42 was chosen to lie between a third and 0.7 of four fifths, and was not tuned |

## Giving up the clients

A node now stops serving once it has stayed half a second behind for 2 s, unless it has made up a third of its lag meanwhile. As before, it stays if the others lag too, or none is seen to write.

## Results

`tools/slow_node.py`, three nodes of two cores on a quiet machine, 9 s a case. The programs took turns, three runs each. The last node is stopped for a part of each 10 ms, and each node has a writer of its own.

| load; the last node's share | | the load, thousands a second | the slow node's writer: p99 in ms | it is sent away after, s |
| --- | --- | --- | --- | --- |
| bulk; 0.7 | before | 668, 602, 558 | 698, 220, 52 | never |
| | after | 594, 617, 566 | 126, 142, 98 | never |
| bulk; 0.5 | before | 696, 604, 569 | 1,522, 1,674, 1,532, and two errors | 6.5, 5.9, 6.8 |
| | after | 457, 470, 431 | 370, 334, 509 | never |
| bulk; 0.33 | before | 667, 580, 635 | 1,560, 1,531, 1,554, and three errors | 3.3, 3.5, 3.7 |
| | after | 746, 607, 530 | 1,109, 1,261, 1,338 | 3.3, 3.4, 3.3 |
| 100,000 of the game's writes; 0.2 | before | all | 1,583, 1,535, 465, and two errors | 9.0, never, never |
| | after | all | 1,744, 360, 699 | 7.6, never, 4.0 |

At a third, the node kept up with the game on both programs. The writers on the other two nodes had a p99 of 4 to 8 ms under the game, and 11 to 25 under the bulk load, before and after alike.

**The cost** is the second pair of rows: a bulk load gives up a quarter of its rate for a node at half the speed.

## What is left

- **The 5 s count from when a node is half a second behind.** One that loses 50 ms a second needs ten to get there, as in the last rows. A Sentinel then takes another 1.3 s or more to name another node.
  Writers on the cluster port are refused with `NOTRUN` for 10 s, as the interface demands.
- **A node that is saturated by its clients, and not by the log, does not lag.** Apply gets two thirds of its loop, and its clients queue in their own pools, where it cannot see them.
- **A load is known by its bytes in the log.** One with under 128 KB there, or with many connections of under 16 writes each, is not held. Nor is its first burst of up to 4 MB.
  On the simulator's slowest cores that burst decides, and a simulated bulk load beside a node at 0.7 passed on some seeds and not on others. So only the rule has a test, and the runs above are the evidence for loads.
- **The other mechanisms answer other questions.** The brake is about disk space, the margins about deadlines, and the windows about memory and bursts, before any node lags. A returning node's slowdown keeps the promise of 15 s however slow it is.
  Those that `Speeds` could replace are the hold for a large share and `SlowerNodes`. It would have to predict each node's backlog and not wait for its word, since the stop-and-go of the hold leaves a quarter of the loops' time idle in a load between machines. That was not built.

## Tests

`Comparing.*`, two more of `Throttling.*`, `SlowNode.SoItDoesIfItStaysOverHalfASecondBehind`, and two that had been known faults: `SlowCores.ALoneCostlyPipelineKeepsThePaceOfOneSlightlySlowerNode` and `OneSlowNodeGetsNoCostlyWriteOfTheOthersRefused`.
