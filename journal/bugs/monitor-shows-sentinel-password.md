# MONITOR showed the password in a SENTINEL command

Found by: a tester of users and secrets (a model).

**How it showed.** `SENTINEL SET name auth-pass X` was refused, but a monitor on another port of the node got it whole.

**Cause.** Monitors are shown no command that is unsupported or for administrators. `SENTINEL` had been unsupported until there was a Sentinel port, and lost that cover.

**Fix.** Its arguments are secret, like those of `AUTH`.

**Test.** `test_neither_monitor_nor_the_slow_log_shows_a_password`, which sends every command that can carry one, also wrapped and in a transaction. No other showed.
