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

A key that expires between the forecast and the write, a few milliseconds later (`test_nor_a_value_if_its_key_expires_just_before_the_write_arrives`, which is expected to fail). A margin would cover that, but would fetch keys that need no fetch: with 20 ms, for one write in fifty to counters that last a second.
Deadlines of fields are not kept, as that would take memory for each field (`test_an_import_shows_no_field_that_the_source_never_had`, which is expected to fail). Redis before 7 sends some deadlines as durations, which give no forecast. And a hold still ends at 256 KB.

## Test

`test_an_import_shows_no_value_that_the_source_never_had`.

## Holds that overlap

A tester (a model) sent 100 late writes a second from 30 ms away. A new hold began before the last had ended, so all were let out after half a second. Of 1,031 writes 46 showed a wrong value, for up to 561 ms, where it had been 983 for 41 ms.

A late write to one key is now not sent at all, like a command that cannot be run here, and the key stays missing until its value comes. The same run showed no wrong value, nor did one from 200 ms away. Sending only up to the first held command would not do, since the values that end a hold come behind it.

The tester also found that `ZREMRANGEBYLEX` was taken to set a deadline, as its name ends like `SETEX`, so the forecast was lost. `test_nor_when_it_cannot_wait_for_the_expired_keys_value` shows both.

That test at first failed with Valkey as the source, where it resumed the import just after the expiry, which is the gap under "What stays". Both tests now wait half a second first.

**A wrong forecast tore transactions.** A tester (a model) emptied a hash before its deadline, and filled it again later in a transaction. The import took the key for expired, and left that write to a fetch, so 98% of reads saw the rest of the transaction without it. No write of a transaction is left out now (`test_a_transaction_stays_whole_that_fills_a_key_which_once_had_a_deadline`).
So such a write can again show a wrong value if the hold ends early, as 41 of 1,089 did under steady late writes (`test_nor_what_a_transaction_builds_on_an_expired_key`, expected to fail).

## Since 0.7.0

[Import mode](../import-mode.md) has replaced the probes, the timed holds and the forecast. The tests that were expected to fail now pass, in `tests/test_following.py`.
