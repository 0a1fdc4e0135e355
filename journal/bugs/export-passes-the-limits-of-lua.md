# Redis refused an export with a large library that uses `server`

Found by: a tester of the [first fix](export-with-server-is-refused.md) (a model). It stood in the known issues.

**How it showed.** Export a library that uses `server` and has 200 locals at its top level. Redis exits with "more than 200 local variables", and loads no key. A function with 60 upvalues does the same.

**Cause.** The export defined `server` as a local, which takes one of each.

**Fix.** `server` is renamed to `redis`, which takes neither. That needs no knowledge of scopes if each use of both names follows `=` or stands before `.`, since then neither is ever declared. Other libraries get the definition as before.

**Tried.** Putting the code in a function of its own. That must take `...`, as a chunk does, and Lua 5.1 then gives it a hidden local `arg`, so it failed alike. It did nothing for upvalues either.

**What stays.** A library that needs the definition and is also at a limit (`tests/known/test_export.py`). Mending that takes a parser of Lua. A tester (a model) also showed that `_G.server` and text for `loadstring` are not changed, which stays, and that a `server` behind a number such as `1.` was taken for a field, which is mended.

**Tests.** `test_redis_runs_an_exported_library_that_uses_server[most_variables]`, and `for_redis_test.cc`. It costs nothing.

Replaced by [a renaming that knows Lua's scopes](../export-renames-by-scope.md).
