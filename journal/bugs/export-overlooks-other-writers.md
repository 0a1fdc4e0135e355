# An export said "has every write" of a target that another client had changed

Found by: an engineer (a model), by reading; then shown on the real system.

## How it showed

Another client set one of the target's keys to another value. The export ended with 0.

## The cause

It only counted the target's keys.

## The fix

The bookmark now carries how many writes exports have made there. Redis and Valkey tell how many all clients have made, in `INFO commandstats`, and a standby in `applied_writes`.
If the difference grows, or the count begins anew, the export reads every key at its end. A small value is dumped, and compared by a digest that does not depend on encodings. One of over 1 MB is read in pieces, since a standby may refuse its dump. A difference ends it with 1.

| option | verdict |
| --- | --- |
| Always compare | Every cut-over would pause for a whole read of the data |
| Fail as soon as another client has written | A health check's key, or a reader's `SORT`, would fail a sound move |
| Send every key again | An export that is restarted after the move would overwrite what the application has written since |
| **Compare if in doubt** | Chosen |

Not compared: a stream's idle times and delivery counts, what expires within a second, and keys that only the target has.
If the target refuses to give a key, that is a failure if another writer was seen, and a warning after a mere restart.

The cost: after a target's restart or failover, a change of the standby's node, or a resumed export of 0.5.0, the cut-over takes a whole read.

## Test

`test_nor_is_one_whose_values_were_changed` and `test_large_values_are_compared_without_a_dump`. `test_random_commands_have_the_same_effect_in_redis` checks that an export by itself causes no comparison, and that one finds equal data equal.
