# `changes --from` resumed in a restored cluster's other history

Found by: a tester of the tools (a model), on the real system.

## How it showed

Once the new log had reached the consumer's old position, the feed ran, and left out about 22 of 50 new writes.

## The cause

A restored cluster has a new id, and so a new folder in the follower's directory. The old folder's marks were not looked at.

## The fix

A position is refused if another cluster's folder has printed so far, and this one's has not. Once another feed has got so far in the new cluster, in the same directory, it passes: that looks just like two live clusters that share it.

## Test

`test_changes_refuse_a_position_of_another_cluster`.
