# With every node lost and the replicas restarted, a backup could not get the last writes

Found by: a tester of operations (a model), on the real system.

**How it showed.** All nodes' disks were lost, the log was trimmed, and the replicas restarted on intact disks after more than 8 s. The log had no leader, since it waited
for half of the nodes. `backup` and `remove-node` need a leader, and `rebuild` said "Start the other nodes". So the restore lacked 100 acknowledged writes that every replica held.

**Cause.** `rebuild` refused to keep a log that no node in touch could catch up from. That protects an operator who has forgotten a node, but here the log is wanted only for the backup.

**Fix.** If no node in touch has any data, it keeps the log, and says that nothing will serve until a node with a copy starts. With a copy that is too old in touch it still refuses, and
names this way out.

**Test.** `test_a_backup_gets_the_last_writes_when_all_nodes_are_lost_and_the_log_has_no_leader`. Its first form restarted the replica at once on a copy of its disk, which then
led by itself in one run of two; it has to wait out the memento.

**Cost.** None seen: the whole log is kept, so a node that turns up later can go on from it.
