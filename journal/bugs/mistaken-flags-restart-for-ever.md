# A member with mistaken flags was restarted for ever

Found by: a tester of the operator's tools (a model), on the real system.

The systemd units do not restart a member that ends with status 2, a mistake in its settings. But only mistakes in a single flag gave that. A replica whose address was not in `--log`, a TLS key without its certificate, or an open address without a secret
was found after parsing, and ended with 1 like any failure, so systemd started it again every second.

Such checks now return a status of their own kind, which ends with 2, in the members and in the tools' command lines. A file that cannot be read or a port that is taken still gives 1, since either may pass.

Test: `test_flags_that_cannot_work_together_end_with_the_status_that_stops_restarts` in `tests/test_command_line.py`. The cost is that a script which looked for exactly 1 there sees 2.
