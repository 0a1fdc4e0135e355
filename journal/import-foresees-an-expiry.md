# Readers saw what an import's late write had made of an expired key

Found by: a review (by a model).

## How it showed

`gold` was 100, with a deadline. `INCR` and `PERSIST` ran on the source before it, and reached the cluster after it. Readers saw 1, until the import had fetched 101.

## The cause

The import knew only that the key had a deadline, and [learned from a probe's reply](import-drops-late-writes.md) that it had passed. By then the write had been applied.

## The fix

It keeps each key's deadline too, from the snapshot, from fetches and from the source's commands. A write to a key whose deadline has passed is [held back](import-shows-wrong-values.md), and goes in one transaction with the fetched value.
The probes stay, so a wrong forecast cannot leave a wrong value for good.

The cost: 15 to 30 bytes for each key that is tracked, where it was 10 to 20. Writes behind a late one wait for a fetch, half a second at most.

## What stays

A key that expires between the forecast and the write, a few milliseconds later. A margin would cover that, but would fetch keys that need no fetch: with 20 ms, for one write in fifty to counters that last a second.
Deadlines of fields are not kept, as that would take memory for each field (`test_an_import_shows_no_field_that_the_source_never_had`, which is expected to fail). Redis before 7 sends some deadlines as durations, which give no forecast. And a hold still ends at 256 KB.

## Test

`test_an_import_shows_no_value_that_the_source_never_had`.
