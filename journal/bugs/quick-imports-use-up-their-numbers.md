# Quick imports were refused with a false cause

Found by: a tester (a model), on the real system.

## How it showed

Of 64 small files in a row, about 30 got "another import of the same name or slots has begun".

## The cause

Each import left its `ONCE` number up to a second ahead of the clock. The next searched by doubling, and so doubled that lead, until the numbers ran out.

## The fix

The lead is at most 1.5 ms, which is less than an import takes, and the clock is the cluster's, so that machines which disagree add none. Bisecting was proposed, but a probe that is accepted cannot be taken back.

## Test

`test_quick_imports_do_not_use_up_their_numbers`.
