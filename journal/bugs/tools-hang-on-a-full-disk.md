# `backup`, `export` and `restore` never ended on a full disk

Found by: the review of release 0.3.0 (by models), on the real system.

The case `operating/tools-on-full-disk`: each logged "stopping" and then waited for ever.

A store that cannot write stops the event loop with status 1, which ends a node. These tools stop and run the loop at every step, and ignored its
status. They now fail on it. That alone would still hang at times: the loop kept the first status of a turn, and the tools' own wake-ups stop it with 0. A
failure now overrides a success.

Test: `test_a_full_disk_ends_each_tool` in `tests/test_backup.py`, with a limit on file sizes. No cost.
