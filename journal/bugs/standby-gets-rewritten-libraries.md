# A standby got other text than was loaded

Found by: a review (by a model); a tester then showed it on the real system.

## How it showed

`FUNCTION LIST WITHCODE` on a standby or a Valkey had `redis.` for `server.`.

## The cause

The export rewrote libraries for Redis, whatever the target.

## The fix

It goes by the `server_name` that the target gives in `INFO`.

## Test

`test_a_standby_of_the_same_size_takes_every_value_as_it_is`.
