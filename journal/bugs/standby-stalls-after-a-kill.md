# One kill of an export stopped the standby for as long as a leaderboard took to copy

Found by: a tester of the connectors (a model), on the real system.

## How it showed

A leaderboard of 1.5 million members got 100 writes a second. After the export was killed and started again, the standby fell 19 s behind, and 50 s with 3 million. Release 0.5.0 fell 0.2 s behind.

## The cause

[An earlier fix](export-forgets-a-failed-command.md) sends again every key of a write whose reply was not seen, and nothing else is passed on meanwhile.

## The fix

The plain writes of collections cannot fail inside a transaction that runs, unless the data differs, so they count as answered. Any command that is not on that list is still doubted. If one on it is seen to fail, the target has to be emptied.

The cost: if somebody else has given such a key another type, and just that reply is lost, it goes unnoticed. A large string, or a hash with a write to a field's deadline, is still copied while other writes wait.
Passing on other writes between the parts of a copy would split the transactions that also write that key.

## Test

`test_a_lost_reply_does_not_cost_a_copy_of_a_leaderboard`.
