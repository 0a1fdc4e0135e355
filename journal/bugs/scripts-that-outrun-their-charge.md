# Scripts that took far longer than they were charged

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

One script within the work limit stopped all writes for 3 to over 14 s and cost the nodes their leases (the cases `access/script-walks-deep-stack`, `endless-loop-*`,
`*-with-colliding-keys` and `bounds/script-*`). A pipeline of six `LCS`s did the same to one node (`bounds/lcs-of-two-documents`).

## The cause

Lua has loops that run inside one instruction, and nobody had put a price on them. And a node looked at the clock only every 512 units, and moved an operation
to where it can pause only after 8,192, so a low price also blinded it.

## What can hold without remembering

| idea | outcome |
| --- | --- |
| Stop a write by the clock | One node would finish it and another not |
| Log a verdict that an operation took too long | A node that has finished it would have to undo it, or every operation would wait for a verdict |
| Count basic blocks in Lua | Needs our own build of Lua, and each compiler would count otherwise |
| Time each write in a dry run on its node | Doubles every script, and a script can take another path in its turn |
| **Pause and move aside by the clock** | Built. It changes no outcome, and covers every read whatever its price |
| **Time endless scripts against an empty loop** | Built, as a test |

So a read can no longer hold up a node for long through a low price: a run on the loop gives up 10 ms after its first look at the clock and goes on in slices, and a script
looks every 16 units. `LCS` looks every 256 units. A write that is too cheap no longer holds up reads either, but it still holds up later writes, so its price has to be right.

## The prices

We went through the loops of Lua 5.1.5's tables, strings, calls and errors, and wrote 54 more endless scripts. From behaviour 3 these are charged. They are *surcharges*, which only add to
the meter's debt, so a probe never throws from a place that Lua does not expect. No new Lua function or object was added, since the heap's layout is behaviour.

| work | where it is seen |
| --- | --- |
| nodes walked in a table's chain, past the first three | `luaH_get`, which also serves stores and rehashing |
| each metatable followed; the search for a length | `luaT_gettm`, `luaT_gettmbyobj`, `luaH_getn` |
| strings with one hash and size, which are compared whole | the bucket, after `luaS_newlstr` |
| levels counted by `getfenv` and `error`; results returned; open upvalues passed | `lua_getstack`, `luaD_poscall`, `luaF_findupval` |
| frames that an error unwinds | `luaD_throw`; `Nesting` in the matcher and JSON |
| a plain search, and the scan of its pattern | `string.find` |
| a large image copied back | each run |
| `BITOP`'s first operand; the exponent of a long double | the commands |

After the cases held, the new scripts still found nine more, at 5 to 17 times the nominal half microsecond: upvalues, three kinds of deep error, two of `memmem` and three of tiny floats. `LCS` of random text took 2.8 times its charge in
mispredicted branches, and has none now. The worst of all 95 is now 2.3 times nominal, on a busy machine on which an empty loop takes 0.55.

## Tests and cost

`Timed.IsStoppedAboutAsSoonAsAnEmptyLoop` allows 10 times an empty loop. `Prices.OfBehaviour2AreThoseOfItsRelease` pins a figure that the program of 0.3.0 gave.
`Runner.GivesUpOnWorkThatTakesLongWhateverItIsCharged` has the clock. A method call costs 4 ticks more and `#` up to 20, so a script that was close to the limit may now pass it.

## What no single price could reach

A second look found more, at 2 to 7 s for a full budget: random lookups in a table of 20 MB, errors at the end of a huge function, collecting beside a large heap, and denormal arithmetic.
Guessing at scripts had now failed three times, so we wrote a search first (`prices_test.cc`). It pairs every instruction, and every function that it finds by walking `_G`, with some 60 odd operands, and
walks 20 shapes of large heap in random order. It found far worse than was known: 38 times an empty loop for a chain of strings in one table, 6 µs a unit for `local a, b, c, ...`, and as much for errors in
a chunk with a long source. These were three kinds, and each got a mechanism.

| kind | option | outcome |
| --- | --- | --- |
| Misses of the processor's cache | A price of an instruction that rises with the heap | Not built. `x = x[1]` is one instruction and two misses, so the factor would be about 30, and a script that goes once through 100,000 elements would run out |
| | Time heavy writes in a dry run | A refusal would depend on the machine's load, and a script can take another path in its turn |
| | **A model of a 1 MB cache, by offsets in the heap** | A miss costs 20 ticks, and a step to a nearby line 1 to 17. Whatever is fetched from a table or reachable as an upvalue counts as reached, so instructions on registers need no probe. Heaps under 1 MB do not use it |
| Instructions whose time depends on their operands | The processor's sticky flag for denormals | x86 only, and the C library sets it too |
| | A hook at every instruction | Not built: a call for each, where the hook now costs next to nothing |
| | **Price the instruction that the count hook happens upon, for all since the last** | The distances vary from 193 to 256 by the ticks so far, or a loop could hide between two looks. A new coroutine pays in advance |
| Collecting that a few long strings set off | By the heap's bytes | Would multiply the price of `s = s .. x` |
| | **By the blocks that are live when a collection starts** | The allocator counts them |

Three loops got ordinary probes: naming a variable for a message, finding a source's first line, and the parser's search of enclosing scopes. The search missed the last, since its nested functions had no locals.

The worst of 16,000 generated scripts is now 2.1 µs a unit, on a machine so busy that an empty loop took 0.25 to 0.5; nearly all are under 1.5. The table of 20 MB stops after 1.1 s where it took 7, and the
five scripts tried under a `work-limit-bytes` of 1,000 MB after 0.2 to 1.0 s where they took up to 4.2.

`Search.*` allows 15 times an empty loop. `Prices.OfDenormalArithmeticAreHighHoweverLongTheLoop` goes by units, as this processor is quick with denormals. `Prices.LeaveRoomForOrdinaryWork` has the cost, in thousands of units:

| job | 0.3.0 | now | µs a unit now |
| --- | --- | --- | --- |
| fill and add up an array of a million | 166 | 232 | 0.38 |
| sort 200,000 numbers | 179 | 343 | 0.45 |
| sort 100,000 strings | 211 | 474 | 0.60 |
| a set of 200,000 strings | 241 | 635 | 0.81 |
| JSON of 40,000 objects, there and back | 135 | 262 | 0.46 |
| 50,000 `HSET`s and `HGETALL` | 337 | 361 | 0.14 |
| `fib(30)` | 221 | 242 | 0.36 |

So scripts with large tables have lost up to three fifths of their room, which they had only by running longer than the limit is meant to allow.

## What is left

Prices are estimates. We first thought that a byte picked from a long string came with the price of its call, but picking at random from 20 MB took 2.3 s. The model now sees the place that a library call
names in a string: 1.2 s. It does not see jumps through megabytes of code, of which the worst that we could build took 1.2 s too.
