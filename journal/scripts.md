# Scripts that give one result on every node

## The problem

A script runs on every node, and nodes have different pasts: dry runs, `EVAL_RO` and restarts happen on some only. In
one long-lived Lua state the past shows in which strings are interned (and so in what allocates), in when the collector
runs, and in addresses, which order `pairs`. Any of these moves the point where a budget ends.

## Options

| option | outcome |
| --- | --- |
| One state; hide addresses and the collector; charge only what cannot depend on them | Not built. Each leak needs its own plug, real memory cannot be limited deterministically, and a library's upvalues would survive |
| A new state for each call | Not built. It opens the libraries and loads the code every time |
| Copy an image of the whole heap back before each call | Shipped |

The heap is a private range aligned to 4 GiB, since Lua hashes an address's low 32 bits. An image is the libraries plus
one compiled script; it goes through bytecode, so the parser's garbage is not in it. Nothing needs hiding, short scripts
never free or collect, and a library's state is reset for nothing. In `script_bench` an empty `EVALSHA` takes 0.51 µs
against 0.18 µs for `INCR`, and one with 35 KB of functions 3.95 µs. The price: the heap's layout is now behaviour, so a
test pins it.

## Metering

The count hook sees only instructions. Concatenating an existing 1 MB string allocates nothing and calls nothing, and
`next` can skip a million empty slots. The linker's `--wrap` puts probes on a few of Lua's inner functions, which also
gave read-only tables without patching Lua. Patterns and JSON had to be written anew: Lua's matcher makes no call that
could be metered, and lua-cjson keeps buffers outside the heap. The probes make a tight loop of table assignments 1.8
times slower than Valkey's; the other cases measured are level or faster (docs/scripting.md).

## What was wrong at first

- A probe on `luaH_getnum` corrupted registers. It is a leaf, GCC let its own file's callers rely on that, and lld wraps
  those calls too. Only the sanitizer build showed it. The probe moved to `lua_rawgeti`.
- Timing each runaway script to the end of its budget found prices far too low: `fmod(1e308, i)` ran 19 s,
  `%99.99f` 2.9 s, printing numbers 1.9 s, and compiling 50,000 `or`s 3.2 s. All are charged now.
- A script that returned a 25 MB heap got a node killed in a 256 MB cgroup. Its reply now counts as its memory.
- `pow`, `exp` and `sin` were going to get a warning in the docs, since glibc picks their code by processor. Rounding
  its 113-bit versions removes the difference, for 1 to 2.5 µs a call.

## Speed in 0.1.0

CPU time of the serving process for one call, in microseconds: the median of three alternating runs of
`redis-benchmark -P 32 -c 4` against 0.1.0, on a shared and heavily loaded 32-core machine, so take the ratios. The writing script
includes Lockstep's trip through the log; Valkey saves nothing.

| script | Lockstep | Valkey 9.1 |
| --- | --- | --- |
| `return 1` | 1.2 | 1.6 |
| one `GET` | 1.6 | 2.5 |
| a read and two writes | 4.7 | 4.7 |
| `cjson.decode` and `encode` of 52 bytes | 3.2 | 3.3 |
| 35 KB that define 150 functions | 4.8 | 8.0 |
| `gmatch` and `gsub` over 200 words | 38 | 50 |
| 10,000 assignments to a table | 294 | 163 |

`script_bench` times the first five without sockets or a log.
