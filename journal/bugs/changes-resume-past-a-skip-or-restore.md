# `changes --from` took a position of another history after a skip or a restore

Found by: an engineer (a model), by reading.

## How it showed

A feed printed an operation's effect and was killed. The nodes then skipped that operation, and the feed resumed behind it with `--skip`, so its consumer kept an effect that the cluster lacks.
And after a restore, an old position was taken once any feed of the new cluster had got as far in that directory.

## The cause

The marks of how far a feed has printed named only the log's epoch.

## The fix

A mark also names the last operation that was skipped, and a hash of the secret for random draws, which a restore keeps. A position is refused if it may have been printed without a present skip, or for a cluster of the same ancestry.
Refusing for any other cluster was rejected, since unrelated ones may share the default directory.

The cost: a new consumer of the restored cluster is refused too, until it is past the old cluster's last position or that one's folder is removed. Its position cannot be told from the old consumer's.

## Test

`test_changes_go_on_only_if_they_had_not_printed_what_is_now_skipped` and `test_nor_once_another_feed_of_a_restored_cluster_has_got_as_far`.
