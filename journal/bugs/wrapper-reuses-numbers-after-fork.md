# The Python wrapper reused numbers in a forked child

Found by: the review of release 0.3.0 (by models), on the real system.

Seen once, when forced: an acknowledged `INCR` was lost. The wrapper keeps its ids by pid, so that a child does not use its parent's. But a child inherits
the ids of all its ancestors, and one that is given a dead ancestor's pid took up that one's id, at a number that was already used. The cluster replayed the old reply.

A fork now empties the table, and renews the lock, which another thread may have held. The pid stays in the key, because a server that forks in C need not run Python's hooks.
In such a server the old fault remains, if a pid comes round to a descendant of the process that had it.

Test: `test_a_child_with_its_ancestors_pid_draws_new_ids` in `tests/test_python_clients.py`. No cost.
