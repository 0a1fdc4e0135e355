# With every node dead, a backup stopped short and gave the wrong advice

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

Kill all data nodes under load, and run `backup` again, as one would before a restore. In 16 of 18 runs it stood 1 to 90 entries before the log's end for 30 s, and then told the operator to give the replicas' present addresses.
A restore of it lacks the last acknowledged writes, though the log has them. Release 0.3.0 stands too.

## The cause

The log gives a reader that is no member only what some node has reported seeing. Nodes are its witnesses against old disks, and a backup is none, so it must not hold an entry that no witness knows. Nodes report with a delay.

## The fix

The rule stays. Any node ends the wait, also one on an empty directory that cannot serve because the log is trimmed; a restore then had every acknowledged write. The backup says so after 5 s, and the manual has the steps for losing all nodes.

Test: `test_a_backup_gets_the_last_writes_of_nodes_that_are_all_lost`.
