# A returning replica overwrote the log that had gone on

Found by: a reading of this journal (by a model), and shown on the real system by a tester (a model).

**How it showed.** One zone went on by `recover`, and was lost. The others recovered from a snapshot. When the first zone's replica returned, it led, and all 300 writes since the last order were gone.

**Cause.** An order added 100 to the epoch, and the seconds since the last entry that it kept. So an earlier order could have the higher epoch, and with it the better log. `rebuild` had the same formula.

**Fix.** The epoch of an order is the half-seconds since 2020. That lasts until 2083, and rises faster than recoveries can follow each other.
A wrong clock must not lose data either. So a replica without a leader discards its log if a majority has an order that it lacks, and its log would win against theirs.

| option for wrong clocks | verdict |
| --- | --- |
| A replica with an order never votes for a log without it | Both sides have one. The returning replica would refuse too, and after a restart of all machines every vote is needed |
| The latest of the voters' clocks | Helps against a slow clock, and makes a fast one worse |
| **The side with a majority wins** | Chosen. Replicas send their orders with each message, in dialect 3 |

**Cost.** Terms after an order have nine digits. Each message between replicas grows by about 10 bytes for each order that there has been.

**Tests.** `GivenUp.AnOrderPassesTheEpochsOfForgottenOnes` and `AMajoritysOrderStandsThoughItsClocksWereBehind`.
The model of recovery now has both orders, and finds this bug when it is planted. Some of the simulator's runs end with one of them, under load; those give nothing up.
