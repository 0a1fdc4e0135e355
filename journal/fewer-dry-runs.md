# Fewer dry runs

**The problem.** Preparing writes took 15% of the loop, of which 9 were dry runs: one for every 3.4 writes of the game. All figures are of one node of twelve at 70,000 multiplexed, from a development build on a busy Intel machine, one run each.
We counted what they found, in the last 5 s of a run of 35:

| write | its key was | dry runs | found a cold record |
| --- | --- | --- | --- |
| `ZINCRBY` of the board | hot | 114,909 | 1,343 |
| `SET` of a session, with a lifetime | hot | 100,958 | 105 |
| the same | cold | 14,300 | 501 |
| `ZINCRBY` of a guild, `SET` of a saved game | either | 65,499 | 0 |

Credit went by the command's name. So the board's misses paid for the guilds' dry runs, and the cold sessions' for all other `SET`s.

**What we changed.**

1. A command learns in four cases: whether a key of it is paged, and whether one was cold. Credit by the key itself was rejected on paper, since many middling collections would each have to stall once.
2. A miss used to earn as many dry runs as last as long as a stall. But a stall takes no processor time, and the loop serves clients meanwhile. So now the credit grows with the queue, from 8 dry runs to the old number at 1,024 operations.
3. A plain write's cold key is asked for without decoding a whole `Operation`.

**What it gave,** together: 34,800 dry runs in place of 128,700 for 440,000 writes, and 9% of the loop's samples in place of 15. Stalls rose from 355 to 851, and apply's waiting time did not (1.56 s against 1.62).
**The loop as a whole fell only from 0.73 to 0.71 cores,** which is within the noise. We think that the real run now takes the processor's cache misses that the dry run took.

In `cold_bench`, which has simulated time, with reads of 0.3 ms: plain writes make 0.04 dry runs for 0.22, and their p99 is 0.6 ms for 0.3. With reads of 5 ms the queue is long, and no latency at p50 or p99 changed by more than 0.5 ms.

**A wrong guess.** We first gave scripts the lower credit too. Chains of cold keys then took 4.8 ms for 0.6, with 3.6 dry runs each for 1.55: a script stalls once for each link, and each stall prepares the queue again. Scripts and sweeps keep the full credit.
