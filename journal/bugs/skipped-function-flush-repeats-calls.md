# Skipping a `FUNCTION FLUSH` ran refused calls, and lost acknowledged ones

Nodes now [skip only what crashes them all](../skip-only-what-crashes.md), and log no notices.

Found by: a tester of the operator's tools (a model), on the real system.

## How it showed

After a mistaken `FUNCTION FLUSH`, a payment got `Function not found` three times, and succeeded once its library had been loaded again. Restored without the flush, it had been made four times. And a newer library, loaded without `REPLACE`
since none was needed, now got `already exists`, so the calls of its new function were lost. The status was 0.

## The cause

Functions had been taken for data, on which later writes may rightly fare otherwise. But clients treat them like scripts: they load what is missing, and call again.

## The fix

The rule for [scripts](replay-holds-other-scripts.md) now holds for functions. A command that is refused because a function or library is missing, or exists already, gets a notice, and a replay refuses it again. The skipped flush or delete marks the libraries that it would have removed, and in the replay those give way to any other load.
A skipped `FUNCTION LOAD` stays undone, and so do the calls of what only it had loaded: a library is named by its author and not by its content, so undoing one is the purpose of that skip.

A notice for a lone command had made a replay leave out the whole request. That was wrong under `ONCE`, which remembers `Function not found` as the reply: with the number unused, a second attempt would have run. Lone commands are now refused like those of a transaction.

## What the fix broke

At first every load without a notice replaced what was in its way. A tester (a model) showed that this lost calls under any skip at all. A load that had been refused as `already exists`, and whose node died before the notice, put an old version in place of the live one.
"It ran, or was never answered" does not mean that forcing it is harmless. And behind a skipped `LOAD REPLACE`, a later library removed a whole other one that shared a function with it. Hence the marks: only what the skip itself has left gives way. Another tester found that they had forgotten `FUNCTION RESTORE ... FLUSH`, which now leaves them too.

A flush or delete that had bounced, and whose node died before the fence, still takes effect in a replay, as any write in doubt may. Only that node knew to say so, and ignoring all of them would lose acknowledged ones.

## Tests and cost

`flush_functions_and_load_a_newer_library` in `tests/test_skipping_and_room.py`, and the functions and the stories in `precedent_test.cc`. These errors take a round longer. If a function has moved to another library since a skipped delete, its old library is gone whole.
