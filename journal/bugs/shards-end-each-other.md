# Shards that were imported side by side ended each other

Found by: a tester of the tools (a model), on the real system.

## How it showed

After any earlier import of a file, three live shards were imported at once. In 9 of 10 rounds one or two exited with "another import of the same name or slots has begun".

## The cause

The old name overlaps every shard, so each import took its `ONCE` ids to end it. One that lost that race took itself for overtaken.

## The fix

Losing the race for another import's ids counts as success: the winner's number is higher still, so the old import is ended either way.

## Test

`test_a_shard_goes_on_if_another_ends_the_same_earlier_import`.
