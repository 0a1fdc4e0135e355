# `restore --find` did not know `FUNCTION FLUSH`

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

It answered "there is no command" to `FUNCTION FLUSH`, `SCRIPT FLUSH` and `CONFIG SET`, which are among the mistakes that one restores for. The table knows a subcommand only as `function|flush`, and
the manual does not say so. `--find` now takes a space too, and a bare `function` finds all its subcommands.

Test: `test_a_subcommand_is_found_as_it_is_typed`.
