# Readers saw a wrong value until an import had fetched it, which behind a busy source was never

Found by: a review (by a model), and a tester of the tools (a model) by reading.

## How it showed

`SORT ... STORE` with a `GET` pattern met a key that only the cluster had, and readers saw that result until the source's was fetched. Fetches began only when the import was level with its source.

## The cause

The command was sent at once, and its key was replaced in a later transaction, after all earlier replies had been judged.

## The fix

A command whose result is in doubt before it is sent is held back with those behind it, and goes in one transaction with the fetched value. Fetches also begin once a second, level or not.

[The first attempt](import-splits-transactions.md) took a key for sound as soon as its replacement was gathered, so a doubt could fail to spread to a copy of it. Now it stays suspect until the replacement's own reply, which comes after all earlier ones.
At that moment the doubts of earlier commands are void too, which spares a second fetch. That was wrong for a name that the replacement leaves alone, with `--replace`: a random test on Valkey found a renamed key left behind, before the fix landed (`test_a_name_is_emptied_that_only_the_source_could_rename`).

A hold ends after half a second, or when a batch is full. Without those bounds, a source that stores a `SORT` under a new name all the time would be held for ever. Leaving such a command out instead was considered: it would part transactions whose local result is right, as it nearly always is.

The cost: writes behind such a command arrive a round trip to the source later, and at most half a second.

## What stays

A key that expired here before its write arrived is known to be in doubt only from the reply, so it is wrong until it is fetched. Making each such write conditional would take a script for each, and was not tried.

## Test

`test_a_fetched_value_arrives_with_its_transaction` and `test_keys_in_doubt_are_fetched_behind_a_source_that_never_pauses`. What stays is `test_nor_one_that_it_cannot_hold_back`. [A later fix](import-foresees-an-expiry.md) holds back writes to expired keys too.

## Since 0.7.0

[Import mode](../import-mode.md) has replaced the probes, the timed holds and the forecast. The tests that were expected to fail now pass, in `tests/test_following.py`.
