# A malformed transaction left its watch behind

Found by: the comparison with Valkey, after [watches were made to end only on evidence](watches-end-on-evidence.md).

**How it showed.** After a node's clean restart, other transactions got `EXECABORT` for a watch whose own had ended long before.

**Cause.** An `EXEC` that is turned down before the log keeps its watch, since a resend may run. That included one with an unknown command or a wrong number of arguments.

**Fix.** No node runs such a transaction, so its watch ends with that command.

**Tests.** `WatchLeftBehind.IsNotOneWhoseTransactionCanRunNowhere` and `test_newer_commands_agree_with_valkey`.
