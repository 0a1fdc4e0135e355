# Scripts that took far longer than they were charged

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

## What is left

A second search found more, at 5 to 17 times an empty loop, and these are open (`tests/known/test_slow_scripts.py`): random lookups in a table of 20 MB, which miss the processor's cache; an error at the end of a function of
400,000 instructions, whose message Lua finds by going through them all; steady collecting beside a large live heap; and arithmetic on denormal numbers, which has no place for a probe. For the first, a small
model of the cache in the meter, by heap offsets, would be the same on every node.
