# A standby in another region fell behind without bound

Found by: a tester of the tools (a model), on the real system.

## How it showed

With a round trip of 150 ms and 18 MB/s of writes, the standby lacked 16 s after 25 s.

## The cause

One transaction of at most 2 MB was in flight.

## The fix

A transaction may hold 128 KB for each millisecond of the round trip, up to 8 MB. That raises the bound, and does not remove it.
Several in flight would, but each must be sure that the one before has run, and a `WATCH` that is sent ahead cannot tell. Running the export beside the standby needs no round trips between regions for its transactions.

## Test

`test_a_far_target_gets_larger_transactions`.
