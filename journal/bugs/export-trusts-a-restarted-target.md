# An export said "has every write" of a target that lacked keys

Found by: an engineer (a model), by reading.

## How it showed

A target evicted a key and restarted while the export was down. Another had a key deleted by a client. Both exports ended with 0.

## The cause

[The only check](export-forgets-evictions.md) was `evicted_keys`, which a restart sets to 0.

## The fix

The bookmark has the target's run id, and whether it could evict. After a restart of one that could, or that has too few keys, every key is sent again. A count alone would miss an evicted list that a later push has begun anew. The cost is a whole copy, during which other writes wait.

Before its last line the export counts the target's keys, and fails if some are missing. It does not mend that, since the application may have begun to write there.
Keys that the target has expired can be told only by a scan of the copy. At the cut-over that is spared past 100,000 keys, unless keys without deadlines are short.

## Test

`test_a_target_that_evicted_and_restarted_gets_its_keys_again` and `test_a_target_whose_keys_were_deleted_is_no_success`.
