# An export guessed which commands had failed when their reply was lost

Found by: an engineer (a model), by reading.

## How it showed

An `RPUSH` met another client's string, its reply was lost, and the export said "has every write". A string that had got a good `APPEND` was sent again whole.

## The cause

[A list of commands](standby-stalls-after-a-kill.md) decided both.

## The fix

The export asks the target. If the failed calls of writes in `INFO commandstats` have not grown, in the same process, nothing is sent again. If they have, every key of those commands is. The bookmark holds the count for a later run.

The list still decides after a restart of the target. A standby has no count for all its nodes, but has the cluster's limits on values. In both cases the keys that are not sent again are checked by `TYPE`.
Comparing lengths was rejected: once a limit is raised, a later write can give a string its length and leave a hole. `total_error_replies` would count readers' errors too.

## Test

`test_nor_of_a_string` and `test_a_write_that_met_another_type_unseen_is_made_up_for`.
