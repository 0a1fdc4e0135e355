# The slowest node keeps the sweeps, and DBSIZE stops waiting for them

Two known issues were left of [a mass expiry on a cold node](bugs/mass-expiry-stops-a-cold-node.md).

## The lost lease

**The problem.** With disk reads of 50 ms, the cold node still lost its lease. The journal blamed the few sweeps that are logged before its word is heard. That was the wrong cause. A trace of who proposed each sweep, on simulated time, showed three others:

| what the trace showed | cure |
| --- | --- |
| The node had the sweeps for a second, but reading for the next one took it 1.2 s, during which it said nothing. The others then took over again, every other second | It renews its word while it reads |
| It repeated its word only when apply was woken, which can be 400 ms later. A cold node with a fast disk, which had waited 4 ms, had the last word meanwhile | A timer repeats it. And only a wait of 30 ms takes the sweeps from another node |
| When several nodes spoke at once, the last of them proposed eight sweeps in the 30 ms before the slowest spoke again | A node that has just taken over waits 60 ms |

**Measured,** by the two `MassExpiry` tests. With the renewal and the timer alone they passed on the first seed, but one or both failed on 6 of 12 others. With all of it both pass on 15 seeds of 15.

**Not taken.** Putting each node's read delay in its word would name the slowest outright, but 0.4.0 knows the word by its exact bytes.

**Cost.** A mass expiry starts about 0.1 s later, and now goes at the slowest node's pace throughout, for a minute at most as before. After that minute the slow node is on its own.

## DBSIZE

**The problem.** `DBSIZE` leaves out expired keys, and checks up to 2,048 overdue ones itself. Past that it waited for sweeps, and got `TRYAGAIN` if they were seconds behind.

| option | verdict |
| --- | --- |
| Count the unswept keys, as Redis does | A key would be seen to expire over 2 s late |
| Subtract the expiry index's count | The index may list a key before its deadline, as after that was put off |
| Open each overdue key | One random read for each, which is the sweeps' own bottleneck |
| **Once the oldest is 2 s overdue, count by listing the keys, as `KEYS` does** | Chosen. It reads in order, holds little, and is a long read that yields to other work |

**Measured** on real nodes with reads of 50 ms: 200,000 keys with one deadline, one node of three restarted, `DBSIZE` asked of a hot and the cold node for 14 s, one run. 0.4.0 gave `TRYAGAIN` 6 times of 6. Now all 68 answers were right, the slowest after 1.9 s.

**Cost.** While sweeps are that far behind, each `DBSIZE` costs as much as a `KEYS`. In a transaction or a read-only script it still waits for the sweeps.

**Tests.** `MassExpiry.*`, which were the expected failures, and `NearADeadline.DbsizeCountsByItselfOnceTheSweepsAreFarBehind`.
