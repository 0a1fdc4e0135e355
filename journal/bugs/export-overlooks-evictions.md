# An export said "has every write" of a target that had evicted keys

Found by: an engineer (a model), by reading.

## How it showed

Under `volatile-lru`, a target that is too small drops keys with deadlines, and refuses nothing. The export ended with 0.

## The cause

The manual forbade eviction, and nothing checked.

## The fix

The bookmark has the target's `evicted_keys` from before the first copy. The export compares it every ten seconds, and before its last line. Refusing such a policy outright would also bar targets that have room enough.
Keys that another client deletes are still not noticed.

## Test

`test_a_target_that_has_evicted_keys_is_no_success`.
