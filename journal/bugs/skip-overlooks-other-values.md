# After a skip, a script wrote another value, and the restore exited with 0

Found by: a tester of the connectors (a model).

## How it showed

A script wrote another value, range or `HSETEX` field. An `EXPIRE` found no key, or gave a rescued one a deadline. None was named.

## The cause

[The comparison](skip-overlooks-other-fields.md) took the fields of listed commands only. And `EXPIRE` answers with a number either way.

## The fix

It covers every argument of every call that had an effect, and the three lists are gone. A condition that held is part of it too, and a missing key or field is an unmet one for `PERSIST` and `HPERSIST`.

The cost: a script that reads a rescued balance and writes it back is now named, and so is each `EXPIRE` on a rescued key.
Comparing the change feed's effects was rejected, since it would name every `INCR` behind an undone `FLUSHALL`.

## Test

`ReplayedCommands.ThatDoSomethingElseAreNamed`, and `OfTheWholeTableAreNamedIfAScriptGivesThemAnyOtherWord`, on random histories.
