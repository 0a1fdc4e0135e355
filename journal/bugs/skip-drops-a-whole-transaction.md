# `--find` did not show that a skip would drop a whole transaction

Found by: a tester of the operator's tools (a model), on the real system.

`restore --find del` listed the `DEL` of `MULTI, INCR, DEL, INCR, EXEC` like any other, and `--skip` of that line dropped both `INCR`s too, though the manual spoke of undoing one command.

A transaction is one operation, and leaving out a part would break what it is for. So that stays, but `--find` now says on the line that the command was in a transaction, and of how many, and the manual that it goes whole.

Test: `test_find_says_if_a_command_was_in_a_transaction` in `tests/test_backup.py`. It costs nothing.
