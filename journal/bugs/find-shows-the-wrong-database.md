# `restore --find` showed the wrong database

Found by: a tester of the operator's tools (a model), on the real system.

For `MULTI, SELECT 1, FLUSHDB, EXEC` it printed `db 0`, the database in which the transaction began. It now follows each valid `SELECT` in it.

Test: `test_find_follows_a_select_in_a_transaction` in `tests/test_backup.py`. It costs nothing.
