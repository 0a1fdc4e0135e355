# Redis refused an export with a library that uses `server`

Found by: a tester of the operator's tools (a model), on the real system. It stood in the known issues.

**How it showed.** Load a library that calls `server.register_function`, export, and start Redis on the file. It exits, and loads no key.

**Cause.** `server` is Valkey's name for `redis`. Lockstep has both, and Redis only one.

**Fix.** The export puts a local `server` in front of code that has that name outside strings and comments, on the same line, so errors keep their line numbers. `local server = redis` would not do: while a library loads, `redis` is a smaller table
with no `call`. So each function looks up its namesake when it is called. Renaming the variable was rejected, since that needs Lua's scopes, and fails where `redis` is a local too.

**Tests.** `test_redis_runs_an_exported_library_that_uses_server` in `tests/test_migration.py`, which was the expected failure, and `for_redis_test.cc`.

**Cost.** Such a library comes out 550 bytes longer, once. `FUNCTION DUMP` still gives the source as it was written.

Replaced by [a renaming that knows Lua's scopes](../export-renames-by-scope.md).
