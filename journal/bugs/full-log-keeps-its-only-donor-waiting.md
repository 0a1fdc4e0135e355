# A full log kept the only node with the data from giving it

Found by: a tester of the core (a model), on the real system.

**How it showed.** One node has fallen off the log, one has lost its disk, and the third has filled the log. All are started again with more `--memory` or `--disk`, as an operator might try. None ever serves.

**Cause.** A node with new sizes serves only once it has logged them, and a full log takes nothing. The log opens when another node has a checkpoint, which needs a donor, and only a node that served would be one.

**Fix.** Giving a copy needs only that it is current. A node now gives it whenever its lease is, and the leader also names nodes that have applied the whole log. Not taken: letting that one signal into a full log. The leader does not read proposals, and they are numbered.

**Test.** `test_a_full_log_opens_though_the_only_node_with_the_data_has_new_sizes_to_log` in `tests/test_members.py`.

**Cost.** None seen. It needs the new leader and the new donor.
