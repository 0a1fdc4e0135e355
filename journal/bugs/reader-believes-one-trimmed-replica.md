# A backup or follower gave up on entries that another replica still had

Found by: a tester of the tools (a model), by reading.

## How it showed

One replica had a `--retain` of 1 GB, and the others of 4 MB. `changes --from 0` said that the log was trimmed.

## The cause

A reader believed the first replica that it asked, and a follower went by the leader's first position.

## The fix

A reader that is no member asks the replicas in turn, and gives up when one says so for the second time. A follower goes by the longest log among those that follow the leader. Nodes are as before, since they can copy another.

The cost: the error comes a round of the replicas later, which is half a second or more for each that is silent.

## Test

`test_changes_start_from_what_only_one_replica_retains`.
