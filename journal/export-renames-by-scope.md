# An export renames `server` by Lua's rules of scope

**The problem.** Redis has no global `server`. [Two](bugs/export-with-server-is-refused.md) [fixes](bugs/export-passes-the-limits-of-lua.md) guessed from neighbouring tokens whether renaming was safe, and otherwise defined a local.
Redis refused the whole file if that was the 201st local or the 61st upvalue, and a function that found the name through `_G` or `loadstring` failed there.

**What Redis allows.** We asked Debian's 7.0.15 and Valkey 9.1, and read Redis's `function_lua.c`. While a library loads, its only global is `redis`. Later the globals are read-only, and neither server has `setfenv` or `getfenv` any more.

| option | verdict |
| --- | --- |
| Export a loader that compiles the unchanged source at the first call, in an environment of its own | Our first plan, and exact. It needs `setfenv` |
| Any definition of `server` | It takes a local or an upvalue, and a library may have none left |
| Ask Lua's compiler which names are global, by putting each on a line of its own | Not built. An instruction gets the line at which it is emitted, which may be a later one |
| **Parse the scopes, and rename** | Chosen. It adds no variable. A local `redis` that would capture the new name is renamed too |

**Names that are found as it runs.** Only `_G`, `load` and `loadstring` can reach a global by a computed name. Each such use is replaced by an expression that builds a copy of the globals with `server` in it, and whose `load` and `loadstring`
pass that on to the text that they compile. `_G.unpack` and the like are left alone, since the copy is built at each use. We first meant to change only libraries that mention `server` somewhere, but the text may come in an argument.

**What is left is Lua's.** The expression needs one more of a function's 250 registers than the name did, two copies of `_G` are not the same table, and loaded text with no room for four more upvalues or one more local runs without `server`.
A library that needs `setfenv` fails on today's Redis with or without that name.

**Tests.** `test_redis_runs_an_exported_library_that_uses_server`, on Redis and Valkey: five of its nine cases fail on 0.4.0. `variables_fuzz` holds the parser to Lua's compiler, which emits one instruction for each use of a global. It found that Lua takes a zero byte for an exponent's `e`; by its source, for the second dot of `..` too.

## Deleted in 0.7.0

The rewritten library still answered otherwise on Redis: with 200 locals, `_G == _G` was false. Each of three fixes had made the rewriting larger and left a smaller hole, and a wrong answer in silence is worse than a refusal.
So an export now passes the text on as it is, and the renaming, its Lua parser and their fuzzer are gone. Valkey and a standby never needed them. Redis refuses a library that uses `server` as it loads, and names the variable; the cure is to write `redis`, which all three servers know.
A Redis to which 0.6.0 sent a rewritten library keeps that text until the library is loaded again, and a comparison at an export's end names it as different.

**Tests.** `test_an_exported_library_keeps_its_text` and `test_a_library_that_the_target_cannot_load_ends_the_export`.
