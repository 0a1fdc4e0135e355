# Moving the log's sockets and compression off the loop

This follows [the loop that applies writes, on many cores](apply-on-many-cores.md).

## The problem

Pipelined `SET`s on eight cores (`sets8`) made about 460,000 a second, and the goal is a million. Small changes to the loop had gained nothing.
Its profile gave a sixth to the log's sockets and compression, so we expected that much from moving them to another thread.

## The roofline

The row keeps 2,048 writes in flight. A million a second therefore needs both 1 µs of the loop for each write, and 2 ms for a write's whole round.
On a quiet machine the loop took 1.5 to 2.5 µs, and the round 2.8 to 5.8 ms.

## What we tried

All figures are from one program with a switch for each option, built without a profile. They are thousands a second, in three rounds of 3 s on a machine that ran nothing else.
Its host took 2 to 10% of the time in the first round, and less in each later one. So compare the figures of one round.

| option | `sets8` | with the log in memory | with 8,192 in flight | `mux8` |
| --- | --- | --- | --- | --- |
| none | 339, 441, 490 | 351, 592, 683 | 403, 460, 631 | 1,611, 1,657, 1,607 |
| a thread for the members' sockets | 300, 447, 469 | 349, 401, 633 | 443, 452, 591 | 1,360, 1,553, 1,651 |
| no compression | 247, 383, 509 | | | |
| slices of apply of 250 µs | 284, 476, 521 | | | 1,438, 1,765, 1,629 |
| ample batches do not wait | 386, 530, 581 | | | |
| all four | 339, 381, 589 | 353, 648, 757 | 436, 452, 641 | |

**The loop is the main limit.** It was busy for 85, 98 and 95% of the time with no option. Neither four times the writes in flight nor a log in memory came near the goal.
In `mux8` all eight cores are full, so there a further thread can only take time from reads.

- **The thread** made the system calls of all members' sockets while the loop was over 60% busy, and bytes crossed in buffers. It gained nothing. The loop must wake it in place of each send, and fetch its input from another core.
  The commit "Serve a busy loop's member sockets on a thread" has it. It would also take over the members' TLS, which we did not time.
- **No compression** stands in for compression on another thread, though it also gives the disk more to write. It showed no gain, so we built none.
- **Short slices** let replies leave sooner. The runs went both ways, and an operation of `sets8` cost more processor time in each.
- **Ample batches.** A node with writes in flight waits for a fifth of a round before it sends more, and the leader for at least 0.7 ms. That saves packets and syncs when batches are small.
  With this option a node sent at 16 KB, and the leader made an entry at 12 KB. It alone gained in every round, by 14 to 20%.

## Timing the winner again

We scaled both sizes by the number of nodes, and left the wait of nodes with under four cores as it was ("Send an ample batch to the log without waiting").
We also added multiplexed runs and plain `SET`s to the build's training ("Train the build on multiplexed clients and plain SETs"). These are both together, built by `make build`, on a host that took no time:

| row | before | after |
| --- | --- | --- |
| `sets8` | 698, 626, 607 | 652, 733, 623 |
| its µs of processor time an operation | 4.4, 4.5, 4.0 | 5.1, 4.6, 5.5 |
| `mux8` | 2,520, 2,153, 2,008 | 2,047, 2,233, 2,151 |
| `mux2` | 766, 718, 789 | 854, 849, 719 |
| `pooled2` | 122, 112, 117 | 110, 114, 103 |
| `heavy` | 82, 78, 74 | 84, 80, 71 |

**The gain did not come again, so we took both out.** `sets8` is within the drift and costs more. On two cores the median of `mux2` rose by 11% and that of `pooled2` fell by 6%.
The training may have moved speed from one to the other, but it was not timed by itself. Training on two cores was not tried.

## Wrong guesses, and what is left

- **That a stage's share of the profile is what moving it gains.** With the sockets moved and no compression, the loop was still full at 1.3 to 2.4 µs a write.
- **That a busy machine could guide this work.** Where the host took 13% of the time, the round was 24 ms and the loop a third busy. The row then measures the time to wake a core.
- Decoding and submitting are each about a twentieth of the loop, and were not moved. Finding, running and installing are about two fifths. We think that the goal needs those on several cores, which was not built.
