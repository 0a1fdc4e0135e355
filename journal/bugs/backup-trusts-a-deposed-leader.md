# A backup went by a deposed leader

Found by: a tester of backups (a model).

## How it showed

The machine with the leader, a node and the tool lost its link. The others elected a leader and acknowledged a write. A backup or export that began after that exited with 0, and lacked the write.

## Cause

`Origin::head` took the last position of any replica that said that it led, unless a majority *answered* with a later term. The old leader says so for another half second.

## Fix

A majority of the replicas must answer in the leader's term, so no later leader can have committed anything before the question. Each counts once, under whatever names it is listed,
and one that may have lost its ballot does not count. A following backup's word on how fresh it is needs the same.

## Tests

`test_a_backup_does_not_go_by_a_leader_that_no_majority_confirms`.

## Cost

A tool must reach most replicas, and not only the leader.
