# Skipping a `FUNCTION FLUSH` ran refused calls, and lost acknowledged ones

Found by: a tester of the operator's tools (a model), on the real system.

## How it showed

After a mistaken `FUNCTION FLUSH`, a payment got `Function not found` three times, and succeeded once its library had been loaded again. Restored without the flush, it had been made four times. And a newer library, loaded without `REPLACE`
since none was needed, now got `already exists`, so the calls of its new function were lost. The status was 0.

## The cause

Functions had been taken for data, on which later writes may rightly fare otherwise. But clients treat them like scripts: they load what is missing, and call again.

## The fix

The rule for [scripts](replay-holds-other-scripts.md) now holds for functions. A command that is refused because a function or library is missing, or exists already, gets a notice, and a replay refuses it again. Any other load succeeded, so in a replay it replaces the libraries that are in its way.
A skipped `FUNCTION LOAD` stays undone, and so do the calls of what only it had loaded: a library is named by its author and not by its content, so undoing one is the purpose of that skip.

A notice for a lone command had made a replay leave out the whole request. That was wrong under `ONCE`, which remembers `Function not found` as the reply: with the number unused, a second attempt would have run. Lone commands are now refused like those of a transaction.

## Tests and cost

`flush_functions_and_load_a_newer_library` in `tests/test_skipping_and_room.py`, and the functions in `precedent_test.cc`. These errors take a round longer. If a function has moved to another library since a skipped delete, its old library is gone whole.
